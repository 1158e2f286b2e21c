# ALTER TYPE ... ADD VALUE and ALTER DOMAIN replace a partition's own default, and ALTER TABLE ONLY leaves it one of the wrong type

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `InheritColumns()` inferred the statement from the parent's old and new column.

Fix: a partition keeps its own default and NOT NULL, and `SET DEFAULT`, `DROP DEFAULT`, `DROP NOT NULL` and `TYPE` run on each partition, with their checks. `cluster verify` names a stored default of the wrong type.

Test: `tests/regressions/partitions/type_ddl_replaces_partition_default.py`.
