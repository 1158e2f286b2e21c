# Two `cluster stop` commands at once can stop two members of one group

Found by a model-run test of the quorum check. Release 0.5.0 has no check at all.

- Severity: promise. The group is out until a member starts again, and nothing is lost
- Trigger: a tool that runs `cluster stop` on several hosts in parallel
- Expected: one command refuses.
- Got: both exit with 0, in 5 of 10 attempts.
- Cause: each command reads the members' status and then sends SIGTERM. Nothing reserves the right to stop.

Fix: from cluster version 6 on, the command takes a lock on each running member of the group, which lasts as long as its link, and checks the quorum again. A file lock would cover only one machine,
and a grant by the primary alone would not survive the handover that the stop itself causes.

Test: `tests/regressions/commands/concurrent_stops_break_quorum.py`.
