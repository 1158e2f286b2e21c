# Two CREATE INDEX statements and a transaction that locks a row and then alters the table abort each other for 20 s, and all three fail

Found by the model-run tests of the area `seeds`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: D4, G16, G29
- Expected: of concurrent DDL transactions only the later one fails, so at least one commits. Without the row lock all three take under 1 s.
- Got: none ends for 20 s; then all three get 40001, although none of them took effect.
- Cause: from the code. The ALTER waits for the builder's lock, so FinishBuild() closes a cycle and fails (src/sql/ddl/online_build.cc:192,
  step_runner.h:44-47). The removal of that build (online_build.cc:195) changes the catalog without a table lock, which fails the
  cycle's survivor too (transaction_locks.cc:50, or the manager's commit check). Both retry within 100 ms and meet again.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the lock requests of a build's steps have `has_deadlock_priority`, so the request that waits for the build fails instead. That
transaction would fail under either outcome of the build, which redefines its table.

Test: `tests/regressions/ddl/online_build_and_migration_abort_each_other.py`.
