# While one member is down, a restart of another one reads all of the log that is retained for it, and the group accepts no write until then

Found by the model-run tests of [large stores](../../large-stores.md).

- Severity: long wait
- Trigger: two ordinary faults
- Promise: P5
- Expected: a start reads about store_flush_mb of the log.
- Got: it reads every segment. The retained log grows to the size of the store, up to 32 GiB, and further while a member is catching up.
- Cause: OpenLog() in src/replication/log_recovery.cc builds the index of the log from all frames.

Fix: none yet. A full segment could end with its index, so that a start reads the frames only from the store's durable index on.

Test: `tests/regressions/replication/start_reads_whole_retained_log.py`.
