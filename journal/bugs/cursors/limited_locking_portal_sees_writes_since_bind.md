# A portal with LIMIT and FOR UPDATE returns a row that its transaction has inserted since its Bind

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: wrong (also at 7fa759d)
- Trigger: plain use of the extended protocol, with another statement between Bind and the first Execute
- Promise: Q1
- Expected: the IDs 1 and 2, as in PostgreSQL 15.
- Got: the IDs 0 and 1. 7dabc7d8 removed this query from cursors/locking_portal_sees_writes_since_bind.py, and no known issue has it.
- Cause: StartsAtBind() in src/coordinator/session/protocol/extended_query.cc starts a locking plan only if it has can_lock_on_demand.
- Repeats: 3 of 3 runs; control, with SKIP LOCKED, 0 of 1.

Fix: the transaction's first write after the Bind reserves a command ID for the portal, which reads under it and locks under that of its
Execute. The locks omit the rows written in between, so a variant of the plan runs, which continues beyond the LIMIT. The cost is planning that variant for each
locking query with LIMIT, now also with LIMIT 1. After DDL on one of its tables, which PostgreSQL refuses with 55006, the portal still reads as of its Execute.

An earlier attempt started these portals at Bind. It was withdrawn: Bind then fixes the snapshot, so a contended advisory lock between Bind and Execute
fails the Execute with 40001, where PostgreSQL and 7fa759d return rows.

Test: `tests/regressions/cursors/limited_locking_portal_sees_writes_since_bind.py`, and `tests/regressions/cursors/locking_cursor_forms_return_changed_rows.py`.
