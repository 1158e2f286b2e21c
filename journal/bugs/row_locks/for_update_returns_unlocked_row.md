# FOR UPDATE with a fetch size returns a row that is not locked, if a savepoint was rolled back before the fetch

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong (a regression of 70f4ab0; before it, only SKIP LOCKED locked on demand)
- Trigger: plain use
- Promise: G24, G9, Q1
- Expected: each fetched row is locked, so NOWAIT in another session gives 55P03, as with PostgreSQL 15 and 0dd6aaf.
- Got: the other session locks the row too.
- Cause: the operator of a correlated subquery in the select list reads ahead of the row limit. The additional rows are locked
    under the command of that fetch (lock_command_id in src/sql/executor/execution.cc). ROLLBACK TO releases them, and the
    next fetch returns them from the buffer. CanLockOnDemand() (src/sql/planner/planner.cc) accepts such a Project.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a portal whose select list has a subquery locks all its rows at the first Execute, also with SKIP LOCKED, which had the same fault. So does one with
LIMIT or OFFSET and without SKIP LOCKED: its scan ends at the limit, and would return too few rows after the transaction's own DELETE.

Test: `tests/regressions/row_locks/for_update_returns_unlocked_row.py`.
