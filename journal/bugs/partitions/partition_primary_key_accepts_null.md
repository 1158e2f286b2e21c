# After DROP NOT NULL on a partitioned table, a partition's own primary key accepts NULL. The backup exits with 0, and the restore omits those rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/partition_primary_key_accepts_null.py`.
