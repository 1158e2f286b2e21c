# While DDL waits for a writer, that writer's LOCK TABLE in the mode that it already holds fails with 40P01

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G26, Q1
- Expected: ROW EXCLUSIVE is granted at once to a transaction that has written the table, as in PostgreSQL.
- Got: 40P01.
- Cause: an announced request counts as a holder in MustWait() (src/manager/global_lock_table.cc:158), also for the writer that it
waits for. src/coordinator/transaction/transaction_locks.cc:111 does not treat the write's implicit lock as held.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `TransactionLocks::IsHeld()` counts an implicit lock for its own mode and the lower ones.

Test: `tests/regressions/global_locks/writer_deadlocks_on_lock_that_it_holds.py`.
