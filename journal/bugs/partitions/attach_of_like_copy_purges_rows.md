# If a table that was created LIKE a partition is attached to another parent, its committed rows are purged about a second later

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, plain use). The test's docstring has the promise and the symptom.

Cause: `LIKE` copied each index with its `parent_id`, so `ATTACH PARTITION` removed it as an outdated inherited index, and dropped its storage, which was that of the rows.

Fix: `LIKE` clears `parent_id`, and `RepairStoredTable()` clears it in stored tables without a parent. `DdlEditor::FinishChange()` refuses any change that drops storage which a definition uses. Cost: one set of storage IDs in each `Catalog`. Rows that were already purged cannot be derived.

Test: `tests/regressions/partitions/attach_of_like_copy_purges_rows.py`.
