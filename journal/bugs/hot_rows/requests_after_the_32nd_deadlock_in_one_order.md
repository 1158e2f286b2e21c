# A whole transaction that locks two rows after 32 other requests deadlocks with one that locks them in the same order

It is a limit of [the rule for lock inversions](../../lock-inversions.md), which got its script with the fix of [the other limits](parallel_locks_deadlock_in_one_order.md). The test's docstring has the promise, the symptom and the cause.

Fix: none yet. Two were considered, and not built:

- Without the limit of 32, [a batch needs a round trip per request](sequential_retry_slows_bulk_update.md), and holds its hot rows 10 times as long.
- An interactive pipeline withdraws its later requests. A whole transaction could too, but its trials, claims and timestamps would have to be undone, and a withheld result could keep it from sending its last request.

Test: `tests/regressions/hot_rows/requests_after_the_32nd_deadlock_in_one_order.py`.
