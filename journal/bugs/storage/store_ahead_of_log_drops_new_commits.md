# A member whose store is ahead of its log becomes the primary, and discards new commits

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: P1, O15, G1
- Expected: every commit that is acknowledged after the recovery, with three healthy members, is
visible, or the group refuses to serve. Those from the time of the lag may be lost, as documented.
- Got: 200 new INSERTs are acknowledged, and 199 of their rows do not exist.
- Cause: a lagging standby installs a checkpoint, whose written_index is beyond its replay_index. If
the other two members lose their disks before it has the log in between, it is elected, because
src/replication/log_recovery.cc:111 requires only replay_index. New entries reuse those indexes, and
src/datanode/group_state.cc:116 takes their commits for stored.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the state machine also reports the highest index whose effects it holds. After a start and after an installation, the member votes for no shorter log, so
no index is reused. If no member has such a log, a member that has just started exits with XX001.

Test: `tests/regressions/storage/store_ahead_of_log_drops_new_commits.py`.
