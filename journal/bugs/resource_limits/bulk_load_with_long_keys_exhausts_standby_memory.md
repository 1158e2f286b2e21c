# A standby that catches up on 50 MB of inserts takes gigabytes of memory, if an open bulk INSERT has long index keys

Found by the model-run tests of the area `rows`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: ordinary fault
- Promise: L22, L14, L4
- Expected: the restarted standby queues at most 512 MiB behind its store.
- Got: with two 8 MB keys in the open INSERT, its RSS passes 2,000 MiB, where the script kills it. After 100 MB of inserts it
  passed 3,000 MiB, and stayed at 370 MiB if that INSERT had committed.
- Cause: src/datanode/group_state.cc:237 copies the Progress, with the first and last key of each undecided bulk load, into
  every write-back job. Each log entry with a spill starts a job, and the backlog limit counts only the job's rows.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a write-back job's size includes the key ranges of its bulk loads, so the backlog limit covers them.

Test: `tests/regressions/resource_limits/bulk_load_with_long_keys_exhausts_standby_memory.py`.
