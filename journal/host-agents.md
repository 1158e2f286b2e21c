# Replacing a dead host without an operator

## The problem

With 200 nodes a machine dies every few weeks. At 0.5.0 its groups still had two copies 180 s later, with other hosts idle. An operator ran one command for each member, copied `cluster.toml` to every host,
reloaded them, and started the new nodes. The [removal of a voter](membership-model.md) keeps such a group available, but restores no copy.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who starts a node on a host? | One process for all members of a host, as in CockroachDB and TiKV | Rejected: each node is its own process |
| | Idle spare nodes that get a role, as in FoundationDB | Rejected: a node's name, ports and directory are fixed at its start, and nobody would delete old directories |
| | **An agent that does the operator's steps** | Chosen. No node code changes, and a cluster without agents behaves as before |
| How do nodes learn the membership? | Each one subscribes to the managers | Rejected: it needs a saved copy anyway, to start without them, and adds 200 links |
| | The agent rewrites `cluster.toml` | Rejected: configuration management would undo it |
| | **A second file, which `LoadConfig()` merges** | Chosen. Commands see it too |
| How do commands change it? | Compare and set, through the managers | Rejected: after a power loss the managers themselves wait for the replacement |
| | A revision number in `cluster.toml` | Rejected on paper: a file that was edited on a host without an agent has no revision, and would lose to the log |
| | **A merge by generations** | Chosen. `next_coordinator_generation` already tells a removal from an addition, so no key is new. A test merges all pairs of versions of random histories |
| What shows that a member is dead? | Its agent is silent | Rejected: the nodes outlive their agent |
| | **Its primary has removed it from the voters, and has no link to it** | Chosen. The replacement then cannot affect a quorum. It also covers a dead disk on a live host |

No model was extended for this, because a replacement is still a new generation of one member, which the simulation injects at random moments, now also beside a non-voter.

## Measurements

Hosts as network namespaces, one writer for each group, small data, the default delays, and a machine with three times as many runnable threads as cores. One run each:

| Fault | 0.5.0 | Now |
|---|---|---|
| A member is down for 60 s, and the other standby restarts | No commit for 40 s, until an operator acted | Longest gap 0.1 s, for a data group and for the managers |
| The same, but the primary restarts | Not measured | 0.1 s |
| A zone is lost, and 90 s later a host of another zone restarts | The same outage | Writes resume 0.3 s after the start |

On loopback addresses, with the two delays cut to a few seconds:

| Run | Result |
|---|---|
| Ten hosts are destroyed one after another, under transfers. Each time another host restarts with its current, an old or an empty disk, and half of the dead hosts return. Only a spare host is added | 23,181 commits. None is lost, no aborted one appears, and every sum and `cluster verify` are right. Three copies again 3 to 7 s after the delays |
| A host with 400 MB is replaced, three times, at 300 transfers/s on 4 cores that all nodes share | The p99 is 23 ms before, and 35, 19 and 30 ms during the 5 s of the copies |

The recorder and its checks were written with the feature, so they are no independent history. Two earlier runs of it stalled before their checks, by faults of the script: a new host had only the bootstrap file after all
three managers had moved, which the manual now covers, and a returned host took members that the script expected elsewhere. Nothing ran on the reference layout.

## A drain

A group has three member indexes, so the first version fenced the old member before the new one had any data. A planned move thus left two copies for a whole transfer: 4.3 hours for 2 TB at the default rate.

| Option | Verdict |
|---|---|
| A fourth member, as a learner | Rejected: every array of the protocol has three members |
| The successor starts from a copy of the old member's directory | Rejected: the peers keep no log for a member that is current, so it would need a whole checkpoint anyway |
| **The next host's agent downloads checkpoints from the primary first** | Chosen. The successor resumes that download by fingerprints. The protocol is unchanged |

The group still has two current copies while the successor fetches the changed files and catches up, as during a restart. If compactions rewrite the store as fast as it is copied, that takes as long as the last download.

With 318 MB at 16 MiB/s, two clients and a loaded machine, one run each: the group had two current members for 19.2 s before, and now for 1.1 s. The drain took 21 s before, and now 36 s.

## An independent history

Model-run, by a tester that did not write the agents, with a recorder and checks that share no code with the project. Hosts were network namespaces, the delays were 3 and 14 s, and the machine had two to three runnable threads for each core.
In each round a host was killed, silenced or cut off. After 9 s another one restarted with its current disk, an empty one, or an old image of the whole machine, including `membership.toml`. Some dead hosts returned during a second such rollback. Every fourth round drained a host. Only spare hosts were added.

| Binary | Rounds | Transactions, committed | Lost commits or wrong answers | Longest outage, from the second host's start |
|---|---|---|---|---|
| Before the confirmation of generations | 8 destroyed, 2 drained | 133,153, 111,402 | None | 2.8 s |
| With it | A rolling upgrade from 0.5.0 to agents, 5 destroyed, 1 drained | 149,448, 127,605 | None | 4.9 s |
| After the agent stopped retrying a silent manager | The same | 149,097, 127,308 | None | 3.6 s |

The last two runs fail the checker's limit of 3 s, which it has for the loss of one zone. The limit for a second failure is 10 s. Each of the long outages had a silent host, which probably costs the agent a timeout of 1 s before it starts the manager.

A standby cluster with agents and its source each lost two hosts in turn, under transfers. Both replaced the members, and the standby showed the latest transfers within 0.3 s at each check.

## Not built

- **A power loss with one dead machine and no command.** Two restarted members cannot exclude that the third had a commit with one of them, whose disk is old. A data group could resume if its better log reaches the write position that the
  managers record, and take a term above the registered one. The managers have no such record, so they need the operator or five members.
- **Coordinators** are not replaced, and a host that joins gets members only by a drain or a failure.
- **The agent is not in the simulation.** It starts processes and reads files, so only its planner and the merge have deterministic tests.
- A new manager primary starts `replacement_delay_s` again. The memory of a host's running nodes is not reduced when it gets another member.
