# After DROP COLUMN under a restored view with a whole-row reference, each backup exits with 1, and its restore omits the view

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: needless failure; the restore loses a view that works in the source
- Trigger: plain use: a restore, DROP COLUMN, and another backup
- Promise: D13, C3; a restore reproduces the views of a backup
- Expected: the second backup exits with 0, and its restore has the view.
- Got: 'a restore would fail at CREATE VIEW ...: column "note" does not exist'. 7fa759d refuses the DROP COLUMN instead.
- Cause: the restored view has the text (SELECT id, note FROM accounts "whole row"). UsesColumnOnlyInWholeRow()
  (src/sql/binder/binder.cc, 6e65fbf8) permits the drop. FormatViewQuery() then chooses column aliases, which cannot
  supply a dropped column, and so prints that select list unchanged. Backups of 45c4b11 have such a text for views without column aliases too.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: FormatViewQuery() never gives column aliases to a relation inside a "whole row" subquery. It nests another such subquery, which
supplies NULL for the dropped column.

Test: `tests/regressions/backup/restore_loses_view_after_drop_column.py`.
