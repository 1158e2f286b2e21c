# In a row trigger that fires through a partitioned table, TG_RELID and TG_TABLE_SCHEMA are the parent's, but TG_TABLE_NAME is the partition's

Found at 3f5e11b6 by the model-run tests of the area `routines` (wrong, rare use). The test's docstring has the promise and the symptom.

Cause: `MakeTriggerCall()` computed only the table's name from the row.

Fix: it computes the OID and the schema in the same way. Cost: one more comparison with the bounds for each call.

Test: `tests/regressions/partitions/trigger_names_wrong_partition.py`.
