# A portal with LIMIT and FOR UPDATE returns a row that its transaction has inserted since its Bind

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: wrong (also at 7fa759d)
- Trigger: plain use of the extended protocol, with another statement between Bind and the first Execute
- Promise: Q1
- Expected: the IDs 1 and 2, as in PostgreSQL 15.
- Got: the IDs 0 and 1. 7dabc7d8 removed this query from visibility_locking_portal_sees_writes_since_bind.py, and no known issue has it.
- Cause: StartsAtBind() in src/coordinator/session/protocol/extended_query.cc starts a locking plan only if it has can_lock_on_demand.
- Repeats: 3 of 3 runs; control, with SKIP LOCKED, 0 of 1.

Fix: none yet. An attempt started these portals at Bind, with the plan that rechecks
its rows. It passed this script, but was withdrawn: Bind then fixes the snapshot, so a contended advisory lock between Bind and Execute
fails the Execute with 40001, where PostgreSQL and 7fa759d return rows. Reserving only a command ID at Bind has not been tried.

Test: `tests/regressions/fetches_limited_locking_portal_sees_writes_since_bind.py`.
