# If one of two voters was replaced, and later returns while the other has an old disk and an old configuration, the two form a second group

Found by a model-run review of [a change of the simulation's fault model](../../changed-fault-tests.md#two-voters).

- Severity: data loss
- Trigger: four faults
- Promise: P1
- Expected: the replaced member is never elected, and helps to elect nobody.
- Got: the two elect a primary that lacks the commits since the replacement.
- Cause: with two voters, a restarted member awaits only the other one (src/replication/raft_voters.cc), and neither knows of the replacement.

Fix: one of two voters is replaced only after the operator has confirmed that its data is destroyed. Any other member is [fenced](../../fencing.md) first. For data groups, the agent also confirms the membership before a start.

Test: `tests/regressions/replication/replaced_voter_returns_beside_old_machine.py`.
