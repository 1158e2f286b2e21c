# A writer that outlives the archived log of its spills stops a standby that has never lagged

Found by a model-run random test of [the fix for older writers](writer_before_archived_log_stops_standby.md). d0d242a9 has the bug too.

Result: after a restart of its coordinator, the standby serves its last state, logs `the archive has a gap`, and refuses `pg_promote()`. No row is wrong.
Without a restart, the same happens at the commit of 1,500,000 rows, because the follower buffers only 2 MiB of a transaction on each group and reads the rest again.

Cause: `WriteReader::ComputeRestartIndex()` keeps a group's restart index before the first spill of each open transaction. The source's expiry knows nothing of it, and deletes that log.
`OpenWrites` cover only the spills up to the standby's cut.

Fix: none yet.

Test: `tests/regressions/archive/long_writer_outlives_log_of_standby.py`.
