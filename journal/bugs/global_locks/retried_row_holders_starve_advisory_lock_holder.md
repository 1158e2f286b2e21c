# Two retried transactions pass a row to each other for 20 s, while the holder of the advisory lock that they need waits for that row

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: promise (livelock; 7fa759d has it too)
- Trigger: plain use, with a row lock and an advisory lock taken in opposite orders
- Promise: G29, G16
- Expected: each deadlock victim is aborted after 1 s, the lock holder commits, and so do the retries, as with one victim (the control).
- Got: nothing commits for 20 s, and then the victims get 40001.
Cause (from reading): TransactionLocks::Acquire() sets aborted_request_ only for a table lock. So the retry of an aborted advisory
  request does not wait for the row waiters that it has blocked. It keeps its age, and queues for the row ahead of the younger lock holder.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.

Fix: the retry of an aborted advisory request waits for those row waiters too, until none has finished for 5 s or its `lock_timeout` elapses.
A total of 5 s did not suffice for ten victims, because they are still aborted one per second. A session with session-level locks does not wait.

Four clients that kept locking in opposite orders for 7 s livelocked in 4 of 14 runs before, and in 0 of 14 after. But the runs without a livelock
had about 23 commits before and 15 after, and the slowest transaction of such a run took 6 to 9 s before and 5 to 10 s after.
So a transaction that locks the row first can still be the victim for as long as such a load lasts.

Test: `tests/regressions/global_locks/retried_row_holders_starve_advisory_lock_holder.py`.
