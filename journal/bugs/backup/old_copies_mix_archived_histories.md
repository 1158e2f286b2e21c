# A cluster on old copies mixes two histories in its archive if only data groups have uploaded since the copy

Found by a model-run test of the operator procedures.

- Severity: needless failure
- Trigger: operator action against the manual, with copies of running nodes that are newer than the last upload of the managers
- Promise: docs/continuous-backup.md, Restore
- Expected: `--latest` restores a state of one history, or fails.
- Got: the restore succeeds, but the restored managers exit with XX001, "has lost committed entries".
- Cause: the managers find nothing of the first history in their part of the archive, and a restore does not compare a group's log with their history.

Fix: each log object has its writer's `HistoryId`. A restore stops before a step that needs entries which no object under that step's ID, or a later one, contains or continues.
A base backup completes only after each group's head has the current ID. The head alone would not do for the restore: it lags, so the second history can write it over objects of the first.

A group's checkpoint has no `HistoryId`, so its manifest is written only after a stored head that covers the checkpoint. Old copies then find entries that are not theirs, and never confirm that part.
`BaseBackupTest.APartFollowsAHeadThatCoversItsCheckpoint` checks this order.

Test: `tests/regressions/backup/old_copies_mix_archived_histories.py`, and `ArchiveTest.RestoreCombinesNoStepOfOldCopiesWithTheEntriesOfTheirSource`.
