# Whole transactions that all update a row, then take an advisory lock and then read deadlock with each other once per commit

Found by the model-run tests of the area `exchange`. Line numbers are those of the tested commit.

- Severity: hang; a regression since 0dd6aaf and 45c4b11
- Trigger: plain use (6 clients on 3 rows, all with the same lock order, each transaction in one query string)
- Promise: G16, G23, G25
- Expected: dozens of commits per second, as in 0dd6aaf. No client locks in another order, so no deadlock is possible.
- Got: 1 to 2 commits per second, and latencies above 13 s.
- Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) also reserves the advisory lock after
a failed read, at the second failure even if the attempt has locked rows (is_repeated). The retry then holds the advisory lock while it
waits for its row, whose holder waits for the advisory lock. Only the is_blocking_row check ends that cycle, after kMaxCheckInterval (1 s).
- Repeats: 3 of 3 runs; control 0 of 2. In the control, each client has its own row.

Fix: a failed read reserves no lock if its attempt has locked rows. As in the releases, such a transaction can then lose a busy
lock repeatedly.

Test: `tests/regressions/global_locks/reserved_advisory_lock_deadlocks_with_row_lock.py`.
