# While one member is down, a restart of another one reads all of the log that is retained for it, and the group accepts no write until then

Found by the model-run tests of [large stores](../../large-stores.md).

- Severity: long wait
- Trigger: two ordinary faults
- Promise: P5
- Expected: a start reads about store_flush_mb of the log.
- Got: it reads every segment. The retained log grows to the size of the store, up to 32 GiB, and further while a member is catching up.
- Cause: OpenLog() in src/replication/log_recovery.cc builds the index of the log from all frames.

Fix: `log/summary` holds the extents of the retained segments, and a start reads only their headers. An index at the end of each segment would have changed the flush path, recycling and repairs.
The separate file is only a cache, which each segment's salt validates. A segment with a change of the term or the voters is read as before.

Test: `tests/regressions/replication/start_reads_whole_retained_log.py`.
