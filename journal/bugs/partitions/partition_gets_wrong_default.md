# ALTER COLUMN TYPE on a partitioned table replaces each partition's own default, and SET DEFAULT to the parent's current one misses them

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `InheritColumns()` inferred the statement from the parent's old and new column.

Fix: a partition keeps its own default and NOT NULL, and `SET DEFAULT`, `DROP DEFAULT`, `DROP NOT NULL` and `TYPE` run on each partition, with their checks.

Test: `tests/regressions/partitions/partition_gets_wrong_default.py`.
