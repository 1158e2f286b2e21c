# If an INSERT of a few thousand rows commits just before the switch, the moved buckets are down while their table is copied again

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resize/late_bulk_insert_blocks_moved_buckets.py`.
