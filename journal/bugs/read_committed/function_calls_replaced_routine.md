# At READ COMMITTED, a function of a locking statement can call a routine's old definition, although it was replaced before that call

Found by a model-run tester of READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/function_calls_replaced_routine.py`.
