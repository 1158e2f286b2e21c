# DDL behind a hot row's queue stalls READ COMMITTED writers

Found by the READ COMMITTED simulation, in 1 of seeds 1000 to 2119 (1514). Once locking reads waited for the earlier holders, 5 of about 1,360 seeds failed.

- Severity: promise
- Trigger: plain use. DDL waits for a writer of its table, which waits for a transaction in a hot row's queue.
- Promise: P5
- Expected: the waiters ahead of that transaction proceed, or fail at once.
- Got: each gets the row, waits 1 s for the table, and fails with 40001. The table lock stops draining after 2 s, but that time doubles in each round, so the seed's writes stopped for over 10 s.
- Cause: only the holder of a table lock and the writers that it awaits go to the head of a row's queue. The transactions for which those wait do not.

The log of seed 1017 at e6869fc6 fits that cause: the DDL needs a row that two waiters of the hot row lock first. In seed 1327 it needs five rows, and each can cost another second. The fix has two parts:

- A request with priority passes it to its blockers, with each deadlock probe.
- Such a blocker that waits for a table is aborted once that table's lock has blocked writers for 1 s. Aborting it at once was rejected: a migration with a shorter `lock_timeout` must be the one that fails.

Test: `tests/regressions/row_locks/ddl_behind_hot_row_queue_stalls_writers.py`, `BlockerOfATableLockHolderPassesTheQueueOfItsRow` and `DeadlocksOfATableLockHolderShareOneTimeout`.
