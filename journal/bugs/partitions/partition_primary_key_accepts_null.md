# After DROP NOT NULL on a partitioned table, a partition's own primary key accepts NULL. The backup exits with 0, and the restore omits those rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: `InheritColumns()` inferred the statement from the parent's old and new column.

Fix: a partition keeps its own default and NOT NULL, and `SET DEFAULT`, `DROP DEFAULT`, `DROP NOT NULL` and `TYPE` run on each partition, with their checks. `cluster verify` names a stored key that lacks NOT NULL, and a backup has it as a unique constraint, so that its rows load.

Test: `tests/regressions/partitions/partition_primary_key_accepts_null.py`.
