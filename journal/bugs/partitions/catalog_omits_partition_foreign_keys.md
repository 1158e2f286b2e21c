# pg_constraint omits the foreign keys that a partition inherits, so reflection shows it without them, although they are enforced

Found at 3f5e11b6 by the model-run tests of the area `clients` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/catalog_omits_partition_foreign_keys.py`.
