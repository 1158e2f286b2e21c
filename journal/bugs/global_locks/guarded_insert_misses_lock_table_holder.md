# After a row lock has waited for LOCK TABLE, an INSERT that checks the balance misses the holder's commit and overdraws the account

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G28, G9 (docs/locks.md: a read after a write or a row lock that LOCK TABLE has excluded gives 40001)
- Expected: 40001, as when the balance is read by a separate SELECT; the balance is 0.
- Got: both withdrawals commit, and the balance is -100.
- Cause: src/coordinator/transaction/transaction_locks.cc:54 skips the check for any table that the statement also writes or locks.
TableAccessSet::Add() (src/txn/table_access.h:42) merges the unlocked scan and the INSERT into one access.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the planner marks each scan that does not find rows to write or lock as `kPlainRead`, and the check includes the statement's own
implicit locks. A first attempt used the data nodes' report of unlocked reads; that also failed a plain DELETE, which PostgreSQL runs.

Test: `tests/regressions/global_locks/guarded_insert_misses_lock_table_holder.py`.
