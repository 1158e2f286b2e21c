# Two transactions that lock in the same order deadlock, if the one that waits for the first row is an interactive pipeline

Found by a model-run tester of the fixes for hot rows, together with [two cases that are fixed](scan_or_many_locks_deadlock_in_one_order.md).
It is a limit of [the rule for lock inversions](../../lock-inversions.md). 78f3819f and 3f5e11b6 have it too. The pipeline gets `40001`.

Cause: its statements lock their rows in parallel, and it cannot run again.

Fix: none yet. One attempt withheld the results of the later statements, rolled them back when a probe arrived, and sent them again in order.
Ten clients with such pipelines then had no deadlock in 30 s, against 1,449. But it [lost committed rows](withdrawn_bulk_insert_loses_rows.md), and was removed.
Sending these statements one at a time would be safe, but a driver's batch would take a round trip per statement.

Test: `tests/regressions/hot_rows/parallel_locks_deadlock_in_one_order.py`.
