# Two transactions that lock in the same order deadlock, if the one that waits for the first row is an interactive pipeline, has a scan, or locks over 256 rows on a group

Found by a model-run tester of the fixes for hot rows.
These were limits of [the rule for lock inversions](../../lock-inversions.md). 78f3819f and 3f5e11b6 have them too. The pipeline gets `40001`, and a whole transaction runs again.

Cause: These attempts still lock their statements' rows in parallel, and get no report of a waiter or ignore it.

Fix: the requests of a scanning statement count as one, so the rule applies between it and the other statements. Primaries report waits for any number of locks.
An interactive pipeline rolls its later statements back when a probe arrives, and sends them again in order. [Lock inversions](../../lock-inversions.md) has the invariant, the cost and the remaining limits.

Test: `tests/regressions/hot_rows/parallel_locks_deadlock_in_one_order.py`, `PipelinedLockOrderTest`, `PipelinedTrafficTest` and `WholeLockOrderTest.TransfersWithAScanNeverDeadlock`.
