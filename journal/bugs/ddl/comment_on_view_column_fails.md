# COMMENT ON COLUMN gives 42809 for a view or a materialized view

Found in model-run tests of the fixes of backups. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Cause: `Apply(Comment)` accepted only a table for a column, and a view had no field for such comments.

Fix: a materialized view keeps them in its columns. A view has `column_comments` from cluster version 5 on, and gives 0A000 below. `CREATE OR REPLACE VIEW` keeps them, and backups, `pg_description` and `col_description()` have them.

Test: `tests/regressions/ddl/comment_on_view_column_fails.py`.
