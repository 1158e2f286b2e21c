# Real deadlocks of READ COMMITTED transactions can take seconds to end

Found by model-run random statement mixes. The bug is open.

- Severity: promise
- Trigger: plain use. 8 clients take FOR KEY SHARE, UPDATE and FOR UPDATE locks on 5 rows in random order.
- Promise: G23
- Expected: the latencies of snapshot isolation, which were at most 0.6 s.
- Got: 2 to 5 s. With 30% of the transactions at READ COMMITTED, 2 of 152 runs had not drained after 12 s.
- Cause: a victim with parallel requests learns that a cycle is persistent only while it waits for the row without them. That wait does not exclude
  FOR KEY SHARE, so it ends at once, and the statement runs 32 times.

The cause of the longest stalls is a guess from `snapshard_lock_waits`: a probe returns to its initiator only once, so a young sharer that is retried
again and again may hide a second cycle of that initiator.

Test: `tests/regressions/row_locks/read_committed_deadlocks_end_slowly.py`, which is expected to fail.
