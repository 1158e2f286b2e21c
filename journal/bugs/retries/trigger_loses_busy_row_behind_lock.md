# A whole transaction never commits beside traffic, if it takes a busy advisory lock, and its BEFORE trigger then updates a busy row

Found by a model-run tester, with random whole transactions beside traffic. 3f5e11b6 has it too.

Without a forced interleaving, three clients held the row in turn and two the lock, for 30 ms each. The transaction was canceled after 5 s and 37 attempts.
So was one with a deferred trigger, and each of the two with `LOCK TABLE`. With an `AFTER` trigger that is not deferred, or without a trigger, it took one attempt.

Cause: as for [a whole-table update](function_starves_whole_table_update.md), the attempt no longer locks first after `MakeInteractive()`, so a changed row fails it.
Its retry reserves the row but not the lock. The next attempt queues for the lock, which releases the row.

Fix: `PlanRetry()` retains the advisory locks that preceded the first row lock, and then queues for the row. From the fourth retry on, it acquires such table locks again before it queues.

Test: `tests/regressions/retries/trigger_loses_busy_row_behind_lock.py`.
