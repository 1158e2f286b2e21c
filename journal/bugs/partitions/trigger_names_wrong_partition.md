# In a row trigger that fires through a partitioned table, TG_RELID and TG_TABLE_SCHEMA are the parent's, but TG_TABLE_NAME is the partition's

Found at 3f5e11b6 by the model-run tests of the area `routines` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/trigger_names_wrong_partition.py`.
