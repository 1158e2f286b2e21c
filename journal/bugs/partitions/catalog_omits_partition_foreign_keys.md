# pg_constraint omits the foreign keys that a partition inherits, so reflection shows it without them, although they are enforced

Found at 3f5e11b6 by the model-run tests of the area `clients` (wrong, rare use). The test's docstring has the promise and the symptom.

Cause: `WriteForeignKey()` skipped each key that the table does not own.

Fix: an inherited key has a row, with `conparentid`. It has no stored ID, so its OID is unique only within one version of the catalog.

Test: `tests/regressions/partitions/catalog_omits_partition_foreign_keys.py`.
