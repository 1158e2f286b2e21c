# A failed ALTER TABLE ... ADD CHECK on a partitioned table drops the partitions' own checks of that name, so they accept invalid rows

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `InheritMembers()` gave an adopted check the state and the builder of the parent's.

Fix: an adopted check keeps its state, and a failed build releases it, as it does an index.

Test: `tests/regressions/partitions/parent_check_overwrites_partition_check.py`.
