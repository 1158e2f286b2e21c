# A table with foreign keys to a partitioned table and to its partition gets orphans, and after DROP of the partition, each backup crashes the coordinator

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/foreign_key_to_partition_crashes_backup.py`.
