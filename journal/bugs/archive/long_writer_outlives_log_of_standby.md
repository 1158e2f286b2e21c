# A writer that outlives the archived log of its spills stops a standby that has never lagged

Found by a model-run random test of [the fix for older writers](writer_before_archived_log_stops_standby.md). d0d242a9 has the bug too.

Result: after a restart of its coordinator, the standby serves its last state, logs `the archive has a gap`, and refuses `pg_promote()`. No row is wrong.
Without a restart, the same happens at the commit of 1,500,000 rows, because the follower buffers only 2 MiB of a transaction on each group and reads the rest again.

Cause: `WriteReader::ComputeRestartIndex()` keeps a group's restart index before the first spill of each open transaction. The source's expiry knows nothing of it, and deletes that log.
`OpenWrites` cover only the spills up to the standby's cut.

Fix: none yet. Three designs were considered, and none was built:

- The source keeps the base backup before its oldest open writer. One forgotten transaction would then make the archive grow without bound, against `archive_retention_s`.
- The follower copies an old writer's records to objects of its own, and advances its restart index. That needs a stored format, an order with the `Progress` among competing followers,
  and the removal of those objects. It does not help a standby that cannot write to the archive.
- The follower reads the spills from a later checkpoint of the source. A coordinator would have to download and open a group's whole store.

Test: `tests/regressions/archive/long_writer_outlives_log_of_standby.py`.
