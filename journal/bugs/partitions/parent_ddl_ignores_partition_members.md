# ALTER TABLE on a partitioned table ignores a partition's own index, check and view, so a query misses a row, or a stored row violates a check

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise and the symptom.

Cause: each action examined only the members of the table that its statement names.

Fix: type changes, `DROP COLUMN` and `DROP CONSTRAINT` examine each partition too. Cost: a widening validates a check with one query for each partition.

Test: `tests/regressions/partitions/parent_ddl_ignores_partition_members.py`.
