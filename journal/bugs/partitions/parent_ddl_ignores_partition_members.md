# ALTER TABLE on a partitioned table ignores a partition's own index, check and view, so a query misses a row, or a stored row violates a check

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/parent_ddl_ignores_partition_members.py`.
