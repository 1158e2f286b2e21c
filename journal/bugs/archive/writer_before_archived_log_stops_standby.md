# A writer that is older than the archived log stops a standby

Known from reading since [the fix for later writers](standby_stops_at_open_writer.md), and reproduced by a model (promise; the writer must be older than the continuous backup or than `archive_retention_s`).

Result: the standby serves the state before that commit, names the transaction in its log, and refuses `pg_promote()`. A new standby follows.

Cause: the writer's spilled rows are only in the checkpoint, and the follower reads only the log.

Fix: the restore of a standby has the checkpoint open anyway. It stores the spilled rows of the writers that are open both there and at its cut, as `OpenWrites` in the archive. If the log lacks the start of a
transaction, the follower uses these rows instead of the spills up to the cut. The same object shows that any other old transaction has written only after the checkpoint.

Rejected: holding back the expiry for open transactions, because one forgotten session would fill the archive.

Cost: a copy of those rows under the standby's cluster ID, which nothing removes, and a scan of each such writer's key range. The objects need cluster version 5, so a standby that was created below that version
still stops. So does one whose writer was prepared from before the base backup until after the cut, if that part of the log has expired.

Test: `tests/regressions/archive/writer_before_archived_log_stops_standby.py`, [a variant with savepoints](old_writer_with_savepoints_stops_standby.md), and `StandbyTest.AppliesACommitThatBeganBeforeTheArchivedLog`.
