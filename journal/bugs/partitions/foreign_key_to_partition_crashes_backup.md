# A table with foreign keys to a partitioned table and to its partition gets orphans, and after DROP of the partition, each backup crashes the coordinator

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `StoreTable()` replaced a partition's inherited incoming key by the direct one, and the final check compared only their counts.

Fix: members are compared by ID, so the direct key gets 0A000. `RepairStoredTable()` removes a stored key whose referenced table was dropped, and `cluster verify` names the other direct keys.

Test: `tests/regressions/partitions/foreign_key_to_partition_crashes_backup.py`.
