# A client's retry conflicts on the same row again if any statement of its transaction has NOWAIT or SKIP LOCKED

Found by a model that read the code.

- Severity: promise
- Trigger: plain use
- Promise: G18
- Expected: the retry reserves the row of its conflict, and commits.
- Got: a second 40001 on that row.
- Cause: TransactionBlock::RecordConflict() drops all rows of such a transaction, although the conflicting statement may wait for
  locks, and although the reservation of a free row needs no wait.

Fix: each row of a conflict records whether its statement had NOWAIT or SKIP LOCKED. Such a row is reserved if it is free, as are all rows if the
transaction's first request has one of these clauses. The retry waits for every other row.
[What remains of the exception](../retries/guessed_retry_waits_despite_nowait.md) cannot be removed.

Test: `tests/regressions/retries/retry_with_nowait_loses_all_reservations.py`.
