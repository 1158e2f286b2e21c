# After a restore, a view depends on columns that it does not use, so `DROP COLUMN ... CASCADE` drops a view that the same statement keeps in the source

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17, D13
- Expected: a migration has the same effect in the source and in the restored cluster.
- Got: in the restored cluster only, ALTER TYPE of the unused column gives 0A000, and its DROP COLUMN with CASCADE removes the view.
- Cause: once a table has gained a column, src/sql/catalog/format.cc:46 prints it in a view as a subquery that lists all its earlier columns, and not only
ViewReference::used_columns. The restored view records each of them as used. `pg_get_viewdef` prints the same text.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: as in `backup/add_column_under_grouped_view_fails_backups`. The select list of a `"whole row"` subquery records no use.

Test: `tests/regressions/backup/restored_view_depends_on_unused_columns.py`.
