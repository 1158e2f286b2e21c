# Two transactions that lock in the same order deadlock, if the one that waits is whole and has a scan, or locks over 256 rows on a group

Found by a model-run tester of the fixes for hot rows, together with [the case of an interactive pipeline](parallel_locks_deadlock_in_one_order.md). 78f3819f and 3f5e11b6 have it too.

Cause: these attempts locked their statements' rows in parallel, and got no report of a waiter or ignored it.

Fix: the requests of a scanning statement count as one, so [the rule for lock inversions](../../lock-inversions.md) applies between it and the other statements. Primaries report waits for any number of locks. That file has the cost.

Test: `tests/regressions/hot_rows/scan_or_many_locks_deadlock_in_one_order.py`, and `WholeLockOrderTest.TransfersWithAScanNeverDeadlock`.
