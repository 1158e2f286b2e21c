# A query with a long = ANY list on a list-partitioned table blocks the data primary, which is replaced, so unrelated transactions fail

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/list_partition_pruning_stalls_primary.py`.
