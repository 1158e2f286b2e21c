# Rows that a transaction writes through a parent never reach the feed if it then detaches their partition and rewrites it or drops its key

Found at 3f5e11b6 by the model-run tests of the area `feed` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/detached_partition_loses_changes.py`.
