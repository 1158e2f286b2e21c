# If a transaction of over 512 MiB commits while the rows of a rolled back bulk INSERT are being swept, the group commits nothing until the whole sweep has ended

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: P5, L7, L14, L22
- Expected: a single-row write after that commit takes at most one slice of the sweep (2 s here, with reads of 2 MB/s).
- Got: after a commit of 520 MiB, a single-row UPDATE still waits after 20 s. After one of 200 MiB it does not wait.
- Cause: src/datanode/group_state.cc:169-172 counts commits above the horizon as backlog whenever a job runs, and a sweep always has one running.
Both standbys then withhold their acknowledgements (src/datanode/data_node.cc:74, src/replication/replicated_log.cc:289), so the CleanupRecord that
would make the commit writable cannot commit. From 256 MiB on, the primary's prepares wait for the horizon in the same way (src/datanode/request.cc:128).
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: commits that were already waiting for the horizon when the running job started are no backlog. So a large commit delays writes by at
most one slice of a sweep. Ignoring all commits above the horizon was wrong: `BacklogTest.StandbyWithAHungStoreStopsAcknowledging` showed
that a hung standby then had no memory bound.

Test: `tests/regressions/storage/sweep_blocks_commits.py`.
