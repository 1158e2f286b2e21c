# Real deadlocks of READ COMMITTED transactions can take seconds to end

Found by model-run random statement mixes.

- Severity: promise
- Trigger: plain use. 8 clients take FOR KEY SHARE, UPDATE and FOR UPDATE locks on 5 rows in random order.
- Promise: G23
- Expected: the latencies of snapshot isolation, which were at most 0.6 s.
- Got: 2 to 5 s. With 30% of the transactions at READ COMMITTED, 2 of 152 runs had not drained after 12 s.
- Cause: a victim with parallel requests learns that a cycle is persistent only while it waits for the row without them. That wait does not exclude
  FOR KEY SHARE, so it ends at once, and the statement runs 32 times.

No member of a cycle knew whether another would yield, so each counted its losses: six probes or more, at intervals that grow to 100 ms. The probe's first lap now collects that
knowledge. It names the youngest member that can give up reordered locks, and the initiator's coordinator makes that one the victim in place of a READ COMMITTED statement with earlier locks.
A statement that has yielded waits for the row in the mode that it had requested. If that wait loses too, the deadlock is real. So a cycle takes one probe for each member with reordered locks, and one more.

Test: `tests/regressions/row_locks/read_committed_deadlocks_end_slowly.py`, and `DeadlockOfAParallelStatementEndsAfterTwoProbes`.
