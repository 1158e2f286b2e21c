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

## Not done

The command is not in the random simulation: it runs on a stopped member's files, and what follows is the replacement of two members. It was not timed on a large store.
