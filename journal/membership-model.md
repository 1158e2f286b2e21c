# Removing an absent member from the voters, and swapping in a new one

The first sections are the design that [a model](../tests/models/membership.py) supports. [What was built](#what-was-built) is a special case of it.

## The problem

A restarted member cannot know that its disk is current, so it waits for both peers. With one member down, a clean restart of a second therefore stops the group. etcd, TiKV and CockroachDB
avoid that by trusting the disk, which our rule on old disks forbids. Kafka's in-sync replicas suggest another way: once the third member is no voter, every commit and election needs the other two, so either can catch up from the other alone.

## The design

The voters are an entry of the group's own log. A change removes one of three voters, or adds one to two. A replacement is a removal, the seeding of a non-voter, and an addition.
The primary never removes itself. A change is **pending** for a member until that member knows it to be committed, and then both the previous and the new voters apply.

| | Rule | Shortest counterexample without it |
|---|---|---|
| 1 | While a change is pending, a commit needs two members of each voter set | With voters A and B, A adds C and commits that with C alone. A restarts on an old disk. B and A both believe that they are the only voters, and elect A without that entry |
| 2 | While it is pending, an election needs a quorum of each set | A appends the removal of C, which nobody receives. B and C elect C, which commits with A. A restarts on the disk with that removal, and B's vote alone elects it |
| 3 | A restarted member is silent until all voters of both sets have reported their terms | A appends the removal of C. B and C elect C, and commit. B restarts empty, hears only A, takes A's voters for current, and helps the deposed A to commit |
| 4 | Those voters come from the most current log among the reports, its own included, with the highest commit index | C is removed, added again, and elected by B. B restarts on a disk from when C was absent, awaits only A, and helps the deposed A to commit |
| 5 | In each set, an election needs two recovered votes, or all votes | The removal of C is committed. A restarts empty, and its vote elects C |
| 6 | One change is pending at most | A removes B, adds D and removes C, and commits all three with D alone. B and C elect B |
| 7 | A primary commits an entry of its term before it proposes a change | None found. It is Raft's rule for single changes, which rules 1 and 2 may make redundant. Keep it: it costs nothing |

Rules 1 and 2 are joint consensus. Ordinary Raft does not need that for single changes, because the two majorities intersect. Here the member in the intersection may have forgotten.
The study's proposal had neither, nor rules 3 and 4. With three voters and no change, the rules are today's invariants 2 and 4 of [replication](../src/replication/README.md).

## What was searched

The invariants: no term has two primaries, no index gets two committed entries, and each new primary has every committed entry. A restart keeps the disk, or takes an empty one or any log that a primary has had.
As today, a second member loses data only after the first has recovered. No state below violates them:

| Members | Elections | Changes | Restarts | Other writes | States |
|--:|--:|--:|--:|--:|--:|
| 3 | 2 | 2 | 2 | 0 | 839,691 |
| 3 | 1 | 3 | 1 | 1 | 526,921 |
| 4 | 3 | 2 | 0 | 0 | 612,809 |
| 4 | 1 | 3 | 1 | 0 | 1,233,703 |

Each takes one to three minutes, as `tests/models/membership.py 4 1 3 1`. The tests run smaller limits. A first version of the model counted the primary as a member of the previous set even when it was not,
and lost a commit that way. An implementation can make the same mistake: a newly added member can be elected while its addition is pending.

## What it gains and costs

The tests check which members can commit without the others.

- After the removal of C, A and B survive a restart of either, also on an empty disk, and a restart of both with one old disk. After D is added, B and D survive the loss of A.
- **Both voters must know that the removal is committed.** Until the next append reaches B, a loss of A's disk still waits for C. So the primary should send that append at once, and B should flush the commit index.
- **A removal gives up one case that works today.** If C was only cut off and returns just after A has died, B and C would be a majority, but now B waits for A. That window lasts until C is added again, so add it as soon as it is current.
  It also argues against removing a member after a few seconds.
- Two failures within the removal's delay stop the group, as today, and so does a power loss with three voters of which one never returns.

## Not in the model

- A vote, an append with its acknowledgement, and the collection of reports are each one step. So there are no delayed messages, which today's incarnations exclude, and no reports of different ages.
  Acknowledgements do outlive a restart. `raft_model` of the unit tests should cover the rest with the real code.
- Checkpoints. They must carry the voters, and the previous ones of a pending change.
- Damaged logs (invariants 5 and 14), today's shortcut for a recovering voter in invariant 4, and generations, which distinct member IDs would replace.
- The managers' witness: a snapshot read must be confirmed by a voter of each set, never by a non-voter.
- How a member with an old or empty disk learns the addresses of voters that it does not know. The reports must carry them.

## What was built

A group keeps its three member indexes. A replacement is a new generation of one index, which is a non-voter while it is seeded. So there are only three states for an absent member C: three voters, joint, and two voters.

| Where the voters are stored | Verdict |
|---|---|
| In the payload of special entries | Rejected: the archive, the feed and both state machines read payloads, and checkpoints, truncation and a log with damage at its start would each need a copy |
| In the term's low bits | Rejected: each change would be a failover, which aborts transactions |
| In `log/state`, as in MongoDB's logless reconfiguration | Rejected: the file and the log can be of different ages, which the model does not cover |
| **On each entry and position, beside the term** | Chosen. Every frame, checkpoint and Hello already has a position. The encoding omits the mark while there are three voters, and otherwise costs 6 bytes an entry |

An explicit second entry ends the joint state, in place of "the member knows the change to be committed". So nothing depends on a stored commit index.

The first model hid two faults, because an election was one step and it checked no liveness. Both were found on paper:

- **A forgotten vote.** A votes for C in the joint state, restarts on an old disk, and does not await C. C keeps that vote, and is elected in a term that A and B have passed over. So C must not campaign.
- **Then a deadlock.** If C cannot campaign, its log must never be the most current one. So it gets an entry that excludes it only once that is committed. That also made rule 1 free: the commit rule is unchanged.

The random walk over the real code, which now ends with a check of progress, found a third in 7% of its seeds. A new primary with an old commit index withheld entries from a member that had long rejoined, and needed that member to commit.
It now derives a commit index from the last change in its log. The cluster simulation found that a repeated request for a handover kept a non-voter from returning.

Generations need two more rules, which neither model covers. A returning member must know the primary's generations, and the managers' epoch names the non-voter. One case cannot be closed by the group itself:
B loses its disk, and reaches only a replaced A that still runs with two voters in its log. B cannot distinguish that from an ordinary restart beside an absent C, so only its configuration can tell it.

The delay is 30 s. A removal costs nothing if C's process has died, because a restarted C awaits both peers anyway. It costs availability only if C was cut off or paused, and returns while A is down.

[The second model](../tests/models/voter_removal.py) has the built rules, with each vote and report as a step. Each of its five rules has a counterexample, and these searches have none:

| Campaigns | Changing entries | Restarts | States |
|--:|--:|--:|--:|
| 2 | 2 | 1 | 294,301 |
| 2 | 4 | 1 | 3,516,711 |

A search with four changing entries and two restarts did not fit in 8 GB, so only the random walk covers several restarts.
Another random test found that a non-voter which had missed a replacement never returned under load: the primary told it only with a heartbeat, which a busy log does not send.
