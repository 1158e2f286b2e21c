# An online CREATE UNIQUE INDEX waits for an open transaction's row without limit, although lock_timeout is set

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: C10, G25
- Expected: 55P03 about 2 s after the wait begins, as when the build waits for that transaction's table lock.
- Got: it still waits after 10 s.
- Cause: ValidateBuild() (src/sql/ddl/online_build.cc:83-93) runs in transactions of its own, and only LockTables()
(src/sql/ddl/ddl_steps.cc:59) calls SetLockTimeout().
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `RunRowWork()` sets the lock timeout of its transaction.

Test: `tests/regressions/ddl/online_build_ignores_lock_timeout.py`.
