# A failed ALTER TABLE ... ADD CHECK on a partitioned table drops the partitions' own checks of that name, so they accept invalid rows

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/parent_check_overwrites_partition_check.py`.
