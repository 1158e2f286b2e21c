# A LOCK TABLE that follows the transaction's own DDL on that table is not recorded, so the next locker misses its commit and overdraws an account

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G28
- Expected: both transactions run LOCK TABLE accounts, so the second sees the first's withdrawal or gets 40001; the balance is 0.
- Got: both withdrawals commit, and the balance is -100.
- Cause: src/coordinator/transaction/transaction_locks.cc:111-114 drops a request whose key and mode are held, although the DDL's lock
lacks protects_all_reads, so src/manager/global_lock_table.cc:129 records no release. DDL before the waiter's LOCK TABLE gives a
stale read too.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a lock without `protects_all_reads` no longer satisfies a request with it, so the LOCK TABLE goes to the manager.

Test: `tests/regressions/global_locks/lock_table_after_own_ddl_protects_no_read.py`.
