# While a long report is open and short reports keep ending, the old versions of later tables are never removed, and the data nodes' memory grows without a bound

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L21, B4
- Expected: a table of 1 MB keeps at most one version per open snapshot (31 MB), so a node with cache_size_mb = 16 stays far below 600 MiB.
- Got: a standby's RSS grows by about 13 MiB/s, from 99 MiB to over 600 MiB within 45 s.
- Cause: each released snapshot restarts the sweep at the first key (src/datanode/group_state.cc:134,302), so it never reaches the later keys if releases are
closer together than one pass. src/storage/row_store.cc:306-309 copies a key's unpinned versions with each update, which makes every job, and so each pass, slower.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a released snapshot schedules another sweep instead of restarting the current one, and an update drops the unpinned versions of its
key.

Test: `tests/regressions/storage/overlapping_reports_starve_history_sweep.py`.
