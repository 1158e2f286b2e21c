# If only the managers cannot write to the archive after a restart of all nodes, a promotion succeeds without any later commit

Found at d0d242a9 by a model-run tester of the operator's tools (loss, rare fault).

Expected: `--latest` and pg_promote() fail, as they do if only the managers restart. The data groups can write to the archive.

Result: both succeed, and omit every commit since the restart.

Cause: a data member uploads nothing until the archive has the managers' new HistoryId. LogUploader::RunRound() then reports the overdue commit only if this process has uploaded before
(`verified_checksum_`), so the restart looks like the end of the archive.

Fix: such a primary reads the managers' head and the term of its last entry, and asks the manager primary whether its state and log include them (`Heartbeat::archived_position`). If so, the process does
not run on old copies, and reports overdue commits.

Rejected: comparing the group's head with its own log, because an idle group's old copy passes that. The managers' `HistoryPosition` alone, because steps without a new version do not change it
(`ArchiveTest.OldCopiesDoNotContinueTheLogOfAnIdleGroup` failed).

Cost: two message fields of cluster version 5, so the bug remains below that version. After its start, a data primary makes three more requests to the archive and opens one more link to the managers.

Test: `tests/regressions/archive/restart_hides_stalled_manager_log.py`, and `BaseBackupTest.LatestPointIsRefusedIfTheManagersStopUploadingAtRestartsOfAllMembers`.
