# A slow whole transaction that writes a row, takes a busy advisory lock and then reads never commits

Found by the model-run tests of the area `exchange`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G16, G28
- Expected: an automatic retry commits.
- Got: 40001 after 20 s.
- Cause: TransactionLocks::WaitForTables() reserves the lock for the retry only if the attempt has locked no row. A reservation after
    row locks reversed the lock order: see global_locks/reserved_advisory_lock_deadlocks_with_row_lock.
- Repeats: 2 of 2 runs.

Fix: after the second such failure, the next attempt inherits both the rows and the advisory locks, so it waits for neither.
It may need other rows, whose holders wait for the lock. The reservation of the lock therefore ends after 50 ms plus twice the time
that the failed attempt took to reach its request, without its waits for rows.

Cost: 6 clients that each choose one of 3 rows at random in every attempt committed 207 transactions in 4 s instead of 719 (one run, on a busy machine).
With fixed rows, the longest latency fell from 1.8 s to 0.07 s.

Test: `tests/regressions/global_locks/slow_writer_starves_at_advisory_lock.py`.
