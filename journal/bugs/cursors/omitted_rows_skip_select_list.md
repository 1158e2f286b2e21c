# A locking cursor or portal does not evaluate its select list for the rows that it omits because its transaction has changed them

Found by a model-run comparison with PostgreSQL 15. 5a984fe has it too.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the nextval() values 1 and 3 if the second of three rows is omitted, as in PostgreSQL 15, which evaluates the select list below the locks.
- Got: 1 and 2. An advisory lock in the select list is likewise not taken for the omitted row.
- Cause: the select list is a Project above LockRows, and BuildRecheckBelowLimit() in src/sql/planner/lock_recheck.cc omits the rows below it.

It stayed open at first. The select list would have to run below the recheck, but neither in the step that locks the rows nor ahead of a fetch.
That has not been tried.

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). The manual allows this result, so the test
accepts both.

Test: `tests/regressions/cursors/omitted_rows_skip_select_list.py`.
