# A view of f82de28 with a whole-row reference has its table's later columns after an upgrade, but not after a restore

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ADD COLUMN under such a view in f82de28, and a restore of a backup that f82de28 took
- Promise: D13, C14
- Expected: both have the later column, as in PostgreSQL 15.
- Got: the restored view keeps the result of f82de28.
- Cause: f82de28 prints `FROM accounts a` as `FROM (SELECT id FROM public.accounts) a`, which a user may also have written.
- Repeats: every run.

Fix: none is possible from the backup: it has the same text for this view and for a written subquery, whose row must not gain columns.
So the restored view has the meaning of that text, which is also the result that f82de28 gave, and the restore prints a warning that names it.
Create the view again after the restore, or upgrade before taking the backup. Backups of 45c4b11 mark the subquery.

Test: `tests/regressions/backup/restored_whole_row_differs_from_upgraded.py`.
