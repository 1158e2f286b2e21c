# The error of a constraint violation names its table, but not the schema of that table

Found by a model-run tester of the area `clients`, in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Cause: `WriteDiagnostic()` had no field `s`.

Fix: the session looks the schema up by `Error::row_table_id` before the rollback, so no message between nodes changes. The field is absent if the failed statement itself has created the table.

Test: `tests/regressions/sessions/constraint_violation_lacks_schema.py`.
