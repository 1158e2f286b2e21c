# A row lock that waited for a reconnection misses the previous holder, and overdraws an account

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G9, G1
- Expected: of two withdrawals of the whole balance under FOR UPDATE, one inserts a row.
- Got: both commit, and the balance is -100.
- Cause: a result over 64 KiB makes a whole transaction confirm its snapshot while its next
  statement, which was started early, is queued for a closed link. That request is not a
  participant, so ConfirmSnapshot() (src/coordinator/transaction/distributed_transaction.cc:122)
  does not wait for it. Its response sets needs_new_snapshot while the manager's reply is in
  transit, and line 135 clears that flag, although the snapshot precedes the lock.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: a confirmation also awaits the locking requests that wait for a link, and takes another snapshot if a response has reported a newer version
meanwhile.

Test: `tests/regressions/global_locks/queued_lock_misses_previous_holder.py`.
