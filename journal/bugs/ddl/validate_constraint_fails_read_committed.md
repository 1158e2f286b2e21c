# At READ COMMITTED, a transaction block with VALIDATE CONSTRAINT gives 40001 to open writers, and to itself if it has backfilled the table

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5, a table whose only change in a transaction is `VALIDATE CONSTRAINT` has a *compatible* change (`CatalogChange::compatible_table_ids`). Its writers
already enforce the constraint, so neither their plans nor their commits fail on it, and the migration's reads of the table do not consume it. Each stored definition
remembers its last incompatible change, so a validation hides no earlier one. A lone `VALIDATE CONSTRAINT` no longer stops writers at its end.

Taking `ACCESS EXCLUSIVE` at the commit needs no format change, but deadlocks with each writer that waits for a backfilled row. It was not built.

Cost: three optional members in the manager's log, state and catalog deltas. A cluster keeps the bug until its version is raised to 5.

Test: `tests/regressions/ddl/validate_constraint_fails_read_committed.py`.
