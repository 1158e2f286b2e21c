# If all nodes stop just after a commit, and its log frame is then damaged on all three managers, the cluster serves without that commit

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3, O14
- Expected: the acknowledged row, or managers that stop with XX001.
- Got: the cluster serves, and the row is missing.
- Cause: LogReplay (src/replication/log_recovery.cc) takes an invalid last frame for a torn write, and no other node has logged the
  decision yet. journal/bugs/replication/damaged_last_log_frame_loses_commits.md explains why only another flush per commit could detect this.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: each manager records the end of its log in a second file before it acknowledges a frame. [The design and its cost](../replication/damaged_last_log_frame_loses_commits.md).

Test: `tests/regressions/manager/damaged_last_manager_frame_loses_commit.py`.
