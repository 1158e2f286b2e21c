# After a tzdata update, a backup exits with 0 although its restore omits a unique index on an expression with that zone

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action (docs/operations.md says to create such an index again after the update)
- Promise: O17, O19
- Expected: the backup names the index and exits with 1, or its restore exits with 0.
- Got: the backup exits with 0. The restore keeps all rows, omits the index, and exits with 1.
- Cause: a backup does not compute index keys. Under the later rules, two rows have the same key.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: as for [foreign keys](../backup/backup_accepts_violated_foreign_key.md), the backup runs a query for each secondary index that
is unique, partial or has an expression. It computes the keys without reading the index, and groups the unique ones. An expression
within a few levels of the limit on nesting fits in no query, and is skipped.

Test: `tests/regressions/backup/restore_omits_unique_index_after_tzdata_update.py`.
