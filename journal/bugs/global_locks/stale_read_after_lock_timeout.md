# A transaction that repeats an advisory lock after a lock timeout misses the previous holder's commit, and overdraws an account

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G28
- Expected: the read after the lock sees the previous holder's withdrawal or gets 40001; no balance is below 0.
- Got: both withdrawals commit, and the balance is -100.
- Cause: src/manager/global_lock_table.cc:37,52 keeps only the last release of a key, and skips it if it is the requester's own. If the
manager grants a request while its timeout is in flight, the session never reads the grant's changed_keys
(src/coordinator/transaction/transaction_locks.cc:156), but its release overwrites that of the previous holder.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `ReleaseLock::is_unused` marks a request whose client never got the lock, and the manager records no release for it.
`AGrantThatCrossesATimeoutHidesNoHolder` in tests/simulation/schema_change forces it.

Test: `tests/regressions/global_locks/stale_read_after_lock_timeout.py`.
