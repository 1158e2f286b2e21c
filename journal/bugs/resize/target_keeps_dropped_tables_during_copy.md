# During the copy of remove-group, a remaining group frees the space of no dropped or truncated table

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (promise, rare use). 30 s after a DROP TABLE the store still had its 19 MiB; without a resize they were gone within 4 s.

Cause: invariant 10 of [resizing](../../../src/datanode/resizing.md). Rows of the dropped storage can still arrive, and nothing would remove them later.

Fix: none yet. The target could delete the storage at once without advancing `dropped_through_version`, so that the manager keeps the list, and delete it again after its imports.
A `CleanupRecord` removes storage only with a higher version, so that needs a new record and cluster version 5.

Test: `tests/regressions/resize/target_keeps_dropped_tables_during_copy.py`.
