# During the copy of remove-group, a remaining group frees the space of no dropped or truncated table

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (promise, rare use). 30 s after a DROP TABLE the store still had its 19 MiB; without a resize they were gone within 4 s.

Cause: invariant 10 of [resizing](../../../src/datanode/resizing.md). Rows of the dropped storage can still arrive, and nothing would remove them later.

Fix: the target deletes the storage at once (`CleanupRecord::early_removed_storage_ids`) without advancing `dropped_through_version`. So the manager keeps its list, and the target deletes the storage again after its imports.

Cost: a field of cluster version 5, and a second range deletion. The rows that arrive between the two, until the source has removed the storage too, stay until the end of the imports.

Tests: `tests/regressions/resize/target_keeps_dropped_tables_during_copy.py`; `ResizeTest.LateImportsOfADroppedTableAreRemoved` covers the second deletion.
