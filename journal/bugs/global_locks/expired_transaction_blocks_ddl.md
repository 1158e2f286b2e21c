# A transaction that the manager aborted during a pause of its coordinator blocks DDL again once the coordinator has resumed

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G5, G27
- Expected: pg_xact_status() is 'aborted' and the row lock is free, so the table's ROW EXCLUSIVE lock has ended too.
- Got: ALTER TABLE waits until its lock_timeout of 10 s, while the client of the aborted transaction stays idle.
- Cause: HandleSessionExpiry() (src/coordinator/transaction/global_lock_client.cc:67-73) leaves the aborted transactions in
ImplicitLocks::holders_, so the next session withholds its acknowledgement for them (implicit_locks.cc:39-45).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `ImplicitLocks::HandleSessionExpiry()` removes all holders, whose next statements fail with 40001.

Test: `tests/regressions/global_locks/expired_transaction_blocks_ddl.py`.
