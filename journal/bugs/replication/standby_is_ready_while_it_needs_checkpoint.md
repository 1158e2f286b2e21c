# A standby that was paused until it needs a checkpoint reports itself ready, so `cluster wait --all` lets a rolling restart proceed, and the group's writes stop

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: operator action
- Promise: O28, P5
- Expected: `wait --all` returns once every member has recovered, so stopping one standby afterwards delays a write by under a second.
- Got: with a store of 200 MB and reads of 10 MB/s, the first write after the stop takes 20 s.
- Cause: src/replication/replicated_log.cc:182-186 reports kRecovering only after a start and during the installation. A member that gets needs_checkpoint
(src/replication/raft_standby.cc:37) stays `standby`, with /ready 200, while the checkpoint is created and copied.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a standby reports `recovering` from the request to fetch a checkpoint until it has flushed what the primary had logged at the installation. Its vote is
unchanged. A standby that catches up from the retained log alone still reports `standby`.

Test: `tests/regressions/replication/standby_is_ready_while_it_needs_checkpoint.py`.
