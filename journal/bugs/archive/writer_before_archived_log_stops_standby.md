# A writer that is older than the archived log stops a standby

Known from reading since [the fix for later writers](standby_stops_at_open_writer.md), and reproduced by a model (promise; the writer must be older than the continuous backup or than `archive_retention_s`).

Result: the standby serves the state before that commit, names the transaction in its log, and refuses `pg_promote()`. A new standby follows.

Cause: the writer's spilled rows are only in the checkpoint, and the follower reads only the log.

Fix: none yet. The follower would have to open a checkpoint, or the restore would have to keep the rows of open writers instead of aborting them. A write position has its first index only for published tables,
so the follower cannot even tell that an old transaction has written only after the checkpoint. Holding back the expiry for open transactions would let one forgotten session fill the archive.

Test: `tests/regressions/archive/writer_before_archived_log_stops_standby.py`.
