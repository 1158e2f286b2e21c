# ALTER COLUMN TYPE on a partitioned table replaces each partition's own default, and SET DEFAULT to the parent's current one misses them

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/partition_gets_wrong_default.py`.
