# The lock_timeout of a function's SET clause stays in force for the rest of its calling statement

Found by a model-run tester of the core, in a comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.
It shows at READ COMMITTED and at the default level: for the statement's own row, for a foreign key check and for an advisory lock.

Fix: the end of such a call, and each rollback of a call or a block, give the transaction the restored value. No cost.

Test: `tests/regressions/routines/function_lock_timeout_applies_to_caller.py`.
