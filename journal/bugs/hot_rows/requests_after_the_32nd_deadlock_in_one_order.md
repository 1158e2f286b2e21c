# A whole transaction that locks two rows after 32 other requests deadlocks with one that locks them in the same order

It is a limit of [the rule for lock inversions](../../lock-inversions.md), which got its script with the fix of [the other limits](scan_or_many_locks_deadlock_in_one_order.md). The test's docstring has the promise, the symptom and the cause.

Fix: none yet. Two were considered, and not built:

- Without the limit of 32, [a batch needs a round trip per request](sequential_retry_slows_bulk_update.md), and holds its hot rows 10 times as long.
- Rolling the later requests back and sending them again [lost rows](withdrawn_bulk_insert_loses_rows.md) in interactive pipelines, which have no trials or claims to undo.

A third was [built and dropped](../../transaction-layer.md#lock-order).

Test: `tests/regressions/hot_rows/requests_after_the_32nd_deadlock_in_one_order.py`.
