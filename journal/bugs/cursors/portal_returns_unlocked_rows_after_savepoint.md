# A portal with FOR UPDATE returns unlocked rows if its first fetch was rolled back to a savepoint, so two workers get one job

Found by the model-run tests of the area `promotion`. Line numbers are those of the tested commit.

- Severity: wrong answer (two transactions hold one row FOR UPDATE, and both commit)
- Trigger: plain use (an asyncpg cursor whose jobs are each fetched in a nested transaction, of which the first fails)
- Promise: G9, G24
- Expected: a row that is fetched after the ROLLBACK TO is locked, as in PostgreSQL, or the fetch fails.
- Got: no further row of the portal is locked. A second worker gets the same job with SKIP LOCKED, and both commit a payout for it.
- Cause: a plan without can_lock_on_demand (src/sql/planner/planner.cc: a subquery in the select list, LIMIT, OFFSET, WITH) locks all
rows at its first Execute, and stores them. That Execute can follow a savepoint that is younger than the portal, so the ROLLBACK TO
releases all locks, and keeps the portal with its rows. In 0dd6aaf the query with SKIP LOCKED passes, and the other one fails too.
- Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.

Fix: `PortalRows`, through which every Execute, FETCH and MOVE reads, records how many rows its execution may have locked, and before which
savepoint. A rollback that undoes the lock or write of an unread row discards the rows, and later fetches fail with 55000. That also covers RETURNING,
which returned rows of undone writes, and an on-demand fetch that fails after it has locked its rows. A declared cursor, a portal that started
before the savepoint, and one that locks on demand continue. Cost: PostgreSQL continues such a SELECT and locks each further row. Taking the
locks again would need the keys of the stored rows, which the portal does not have.

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). Only a portal that writes, or that sorts or
joins above its locks, still gets 55000.

Test: `tests/regressions/cursors/portal_returns_unlocked_rows_after_savepoint.py`.
