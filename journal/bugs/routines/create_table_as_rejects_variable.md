# CREATE TABLE AS in a PL/pgSQL routine gives 42703 for a variable

Found by a model-run tester of privileges, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: the statement's `VariableNames` reach that binder. Without them, `$n` also denoted the n-th variable of the statement instead of the routine's n-th parameter. No cost.

Test: `tests/regressions/routines/create_table_as_rejects_variable.py`.
