# ALTER TYPE ... ADD VALUE and ALTER DOMAIN replace a partition's own default, and ALTER TABLE ONLY leaves it one of the wrong type

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/type_ddl_replaces_partition_default.py`.
