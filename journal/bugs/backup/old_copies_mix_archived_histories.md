# A cluster on old copies mixes two histories in its archive if only data groups have uploaded since the copy

Found by a model-run test of the operator procedures.

- Severity: needless failure
- Trigger: operator action against the manual, with copies of running nodes that are newer than the last upload of the managers
- Promise: docs/continuous-backup.md, Restore
- Expected: `--latest` restores a state of one history, or fails.
- Got: the restore succeeds, but the restored managers exit with XX001, "has lost committed entries".
- Cause: the managers find nothing of the first history in their part of the archive, and a restore does not compare a group's log with their history.

Fix: none yet. The group's head would have to name its `HistoryId` after each upload, and a restore would have to stop at the first commit under a later one.
Set a new `archive_location` before you start such a cluster.

Test: `tests/regressions/backup/old_copies_mix_archived_histories.py`.
