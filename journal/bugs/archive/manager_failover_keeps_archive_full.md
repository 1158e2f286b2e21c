# If the managers fail over while a base backup has filled the archive, nothing removes its chunks, and no log is ever archived again

Found at d0d242a9 by a model-run tester of the operator's tools (promise, ordinary fault).

Expected: the group removes the chunks of its failed attempt, and the log reaches the archive again, as it does without the failover.

Result: the chunks stay, the volume stays full, and the latest restorable point no longer advances. No command lists or deletes those chunks.

Cause: the new manager primary cannot store its HistoryId in the full archive, so LogUploader::RunRound() clears `is_uploading_` on each data member. BaseBackupWriter::Run() then skips every
round, including RemoveUnusedObjects(), which alone would free the space.

Fix: a member removes its own failed attempt in any role. A data primary that does not upload also removes other attempts and expired objects once the archive may be full. It learns that when it reports
an overdue commit. An attempt that waits for its log then fails, because only its removal may let that log be written.

Test: `tests/regressions/archive/manager_failover_keeps_archive_full.py`, `BaseBackupTest.UnfinishedAttemptIsRemovedFromAFullArchiveAfterARestartOfAllMembers` and
`BaseBackupTest.AttemptThatAwaitsItsLogIsRemovedFromAFullArchive`.
