# Recovering a group after the loss of its majority

## The problem

At 0.5.0, two lost members and a third that was one second behind left only a restore of the whole cluster: the survivor's primary exited with XX001 at each start, although the archive often had the missing entries.

## Options

| Case | Option | Verdict |
|---|---|---|
| The archive has the missing commits | Restore the member from a base backup | Kept for a damaged or very old survivor. It loses the log that replication slots need |
| | **Append the archived entries to the survivor's log** | Chosen. The member applies them at its start, like any others |
| No copy has them | Accept the loss on that group, as etcd's and TiKV's forced recoveries do | Rejected: the other groups keep their halves, and later transactions have read them |
| | Undo those transactions on the other groups | Rejected: cleanup has removed the earlier row versions, and the undo cascades |
| | **Name the lost commits, and restore all groups to the last whole step** | Chosen. The restore exists, and takes a new range of IDs |
| The managers are lost | Rebuild them from the groups' decisions | Not built: a commit that no group has logged yet would be aborted without a trace, and every node's history check would need an exception. They get the same list and restore |

With `archive_interval_ms` of traffic unarchived, a busy group that loses both current members at once is in the second case. The first covers a current survivor, a slow failure, and an idle group.

## What the model and the tests found

[The model](../tests/models/group_recovery.py) has three transactions, one heartbeat, and every pair of prefixes for the survivor and the archive. Each of its five rules has a counterexample. Two are not obvious:

- **The longer log must count even if the survivor has every commit**, or the group's next entries conflict with archived ones.
- **The log must be padded.** The managers' steps name applied indexes beyond the last commit. New decisions at those indexes would appear in a restore of an earlier step.

A first rule accepted any log whose last term was at least that of the last commit. That is wrong after an operator has tried `replace-member`: the lagging survivor then has entries of later terms, and none of the commits.

The test of that case found a loss in the archive itself. A member that stopped uploaded the empty entries of those terms, and one replaced the object with the real commit, because the head had not covered it yet.
A stop now uploads only up to the last term whose registration the group has logged.

With agents and under transfers, the survivor was stopped for over 3 s, then one more member, and 0.8 s later the primary. In two runs the archive added 1,045 and 2,292 entries, writes resumed within 3 s of the command's end, and every acknowledged transfer was there.

## An independent test

Model-run, on real processes, by a tester that did not write the command.

| Finding | Fix |
|---|---|
| **On the source of a resize, it lost 1,000 of 9,000 later acknowledged updates**, or the resize waited for ever. The survivor had every commit, but lacked entries of aborted bulk inserts. The target's cursor named an index beyond them, and the recovered log reused those indexes | The cursor has the term too, and the source restarts a copy whose entry it lacks |
| With one damaged block in a table file, it printed that the survivor keeps its files. The new members could not copy the store, and the group had no primary | It verifies the store first |
| On another machine, with a wildcard `listen_host`, it took an empty directory for the running survivor, and advised a restore | It checks that the survivor is down, and warns of an empty directory |
| Agents did not start the successors in an added group that had no buckets yet | A successor is never a founding member, so it may start |
| With agents, two successors on the lost members' own hosts waited for ever, because each old directory is removed only after the other successor is current | The command names the directories. Nothing deletes them, because they may be the last other copies |

For the resize, padding the log was rejected: only the targets know the index, and a cursor can end within an entry. Cancelling the resize was rejected too, because it is impossible after the switch.
A wrong guess was that an expiry could leave an idle group with only a base backup, which the command would overlook. An expiry keeps the last log object.

These passed, under three clients' transfers and with an open bulk insert: a survivor that was current, ahead of the archive, on an old disk, no voter, or empty. Each time the totals, the acknowledged transfers, `cluster verify`, a standby cluster, a change feed,
`archive check` and two restores were right. So were a SIGKILL at each rename and at every third flush and unlink, a damaged log or MANIFEST, the target of a resize, and the refusal at cluster version 5. When both lost members returned and elected a primary, that one stopped at once with F0000.
Drains finished after kills of the source, the target, the target's agent, the drained host and the manager primary, and followed `activate-host`.

## Not done

If the store is damaged, the survivor's log is not used either, so commits that only it has are reported as lost.

The command is not in the random simulation: it runs on a stopped member's files, and what follows is the replacement of two members. It was not timed on a large store.
