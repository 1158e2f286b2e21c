# At READ COMMITTED, a transaction block with VALIDATE CONSTRAINT gives 40001 to open writers, and to itself if it has backfilled the table

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/validate_constraint_fails_read_committed.py`.
