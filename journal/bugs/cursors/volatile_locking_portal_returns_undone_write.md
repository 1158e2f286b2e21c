# A locking portal with clock_timestamp() in its condition returns a value that ROLLBACK TO has undone, and omits a restored row

Found by the model-run tests of the area `replay`. Line numbers are those of the tested commit.

- Severity: wrong (regression: 7fa759d gives 55000)
- Trigger: plain use of the extended protocol: Bind, SAVEPOINT, a write, the first Execute, ROLLBACK TO, Execute
- Promise: Q1; docs/clients.md, Statements and cursors
- Expected: the amounts 20 and 30, as in PostgreSQL 15, or 55000.
- Got: 20 and 999 after an undone UPDATE, and only 20 after an undone DELETE.
- Cause: since e7e18723, a volatile condition has can_lock_on_demand without can_defer_locks (src/sql/planner/planner.cc). The portal
  starts at its first Execute, so it reads the savepoint's writes (cursors/limited_locking_portal_sees_writes_since_bind.py). But it
  locks on demand, so ROLLBACK TO no longer fails it, and it returns the rows that it has buffered.
- Repeats: 3 of 3 runs; control, with now(), 0 of 1; 7fa759d 0 of 1.

Fix: every portal that locks on demand starts at its Bind, also with a volatile condition.

Test: `tests/regressions/cursors/volatile_locking_portal_returns_undone_write.py`.
