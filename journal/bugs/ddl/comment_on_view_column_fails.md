# COMMENT ON COLUMN gives 42809 for a view or a materialized view

Found in model-run tests of the fixes of backups. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: none yet.

Test: `tests/regressions/ddl/comment_on_view_column_fails.py`.
