# A query with a long = ANY list on a list-partitioned table blocks the data primary, which is replaced, so unrelated transactions fail

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, rare use). The test's docstring has the promise and the symptom.

Cause: each key was compared with each value of each list, without `AddWork()`.

Fix: pruning and the overlap check sort one side, and every search of a list calls `AddWork()`, so it can be preempted and canceled. The partition of a written row is still found by a linear search.

Test: `tests/regressions/partitions/list_partition_pruning_stalls_primary.py`.
