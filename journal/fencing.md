# Replacing one of two voters

The removal of absent voters introduced [a loss](bugs/replication/replaced_voter_returns_beside_old_machine.md) that [no rule within the group](changed-fault-tests.md#two-voters) can prevent.
With C absent, it needs a replaced A whose own last entry has the voters A and B. So the replacement is the step to refuse: two of three members have failed, and only an operator knows whether A's disk still exists.

| Option | Verdict |
|---|---|
| Accept if one peer shows three voters | Wrong. That peer can be C, which gets no entry about its removal. Both must answer |
| Read the peers' `/status` | Rejected: the documented firewall closes `metrics_port` to data hosts, where `replace-host` runs. The request uses `port` |
| Only check | Incomplete. Without agents, the peers learn of the replacement when the operator copies the file. Until then A can return, and become one of two voters |
| **Check both peers, then let each check again and save the new generation in one step** | Chosen. The first round keeps a refusal from fencing a member that the operator should bring back |
| Require an answer for every group | Rejected with agents: after a power loss they start no data member before the managers serve, so one command would not suffice. Their own rule covers data groups |
| A restarted member with two voters waits 2 s for the third | Not built. It would change the traces of the seeds that remove voters, and it helps only after a false confirmation |

The planner had the same hole: `declare-lost` replaced the missing member of a group without a primary, also if the third was a returned non-voter. A drain of a manager had the window of the third option, if the agents stalled for the
`voter_removal_delay`. No test stalls them there.

Below cluster version 6, no peer must answer. The command learns the version from a peer, a data directory of its machine or a manager. If it has none of these, it refuses.

## Changed tests

| Test | Change |
|---|---|
| `replaced_voter_returns_beside_old_machine.py` | If the command accepts, the script continues as before. After a refusal it applies the same faults, and requires the committed table. With the check disabled, it reports the second group |
| `test_zones.py` | It starts no node, so its replacements need `--old-data-destroyed` |

With the checks disabled, the three tests of `test_fencing.py` for cluster version 6 and the planner's new unit test fail. The simulation has no commands, and still replaces one of two voters under its
[exception](changed-fault-tests.md#two-voters).
