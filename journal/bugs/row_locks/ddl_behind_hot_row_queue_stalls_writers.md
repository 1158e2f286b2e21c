# DDL behind a hot row's queue stalls READ COMMITTED writers

Found by the READ COMMITTED simulation, in 1 of seeds 1000 to 2119 (1514). The bug is open.

- Severity: promise
- Trigger: plain use. DDL waits for a writer of its table, which waits for a transaction in a hot row's queue.
- Promise: P5
- Expected: the waiters ahead of that transaction proceed, or fail at once.
- Got: each gets the row, waits 1 s for the table, and fails with 40001. The table lock stops draining after 2 s, but that time doubles in each round, so the seed's writes stopped for over 10 s.
- Cause: only the holder of a table lock and the writers that it awaits go to the head of a row's queue. The transactions for which those wait do not.

The seed's log has the same aborts, one per second. That its wait is an indirect one is a guess.

Test: `tests/regressions/row_locks/ddl_behind_hot_row_queue_stalls_writers.py`, which is expected to fail.
