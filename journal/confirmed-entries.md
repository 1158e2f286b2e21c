# Which archived entries a restored step may rely on

## Problem

After `cluster down` had exited with 0, `--latest` could lack acknowledged commits ([serial stop](bugs/archive/commit_after_group_stop_is_hidden.md), [stop after a start](bugs/archive/stop_after_start_hides_last_commit.md)).
All entries were archived. The restore refused them, because it required that the group had logged the `HistoryId` of the managers' step. That rule keeps a cluster on
[old copies](bugs/backup/old_copies_mix_archived_histories.md) from combining its steps with its source's entries. But a group that has stopped logs no new ID.

## Options

| Option | Result |
|---|---|
| `cluster down` plans the restore, and fails if that ends early | The commits stay unrestorable, and a site that is lost gets no warning. It reads up to a day of the managers' log, and cannot tell a hidden commit from a host that still runs. Not built |
| The managers commit only once each participant has logged their ID | Each manager failover would wait for a flush of every group, and a prepared transaction would block on a group that is down. Not built |
| Compare the terms of the entries | A copy and its source can both elect the same term, with different entries |
| A stopping member marks its log as final | The source of a copy does so too |
| **Require the ID under which the entry's term was registered** | Chosen. No new message, and it also restores such commits from existing archives |

A group's log can branch only where its members restart, which starts a term. The managers of a copy have restarted too, so they register that term under an ID that the source never had.
Entries of earlier terms are the same in both histories, so any object of their term confirms them.

That alone left the second script: the first heartbeat of a term made the managers rely on an entry before the group had logged anything of theirs. They now ignore a primary's progress
until its applied log has the registration, which delays it by one heartbeat. A prepare always follows that record.

So in one history, every entry on which a step relies follows an ID that confirms it. A stop whose uploads all succeed is therefore whole, and one whose uploads fail already exits with 1.

Three hosts were stopped one after another under load 20 times, and each restore had every acknowledged row. `RandomArchiveTest.EveryStepIsRestorableAfterAStopUnderLoad` passes 600 seeds, and fails within 40 without either rule.

## Found on the way

A standby confirmed a group's whole archived log at once, under the ID of its current step. Later steps of a copy could then use the source's entries. It now confirms term by term.

## Copies around an election

If a running group was copied before an election and the managers after it, the same member could win the same term in both histories, and the copy's steps then used the source's entries.
A model-run test reproduced that. So a manager primary now makes a data primary start another term if its registration precedes that manager's first step and is not in the group's log.
In one history, that costs an election only if the managers fail over between a registration and its record. Registering the term again instead could hide a commit that was prepared under the earlier ID.

## Limits

- A manager primary of 0.5.0 still relies on a term's first entry at once, so the window of a few milliseconds closes only when the managers are upgraded.
- A manager primary of 0.5.0 also accepts a repeated term.
- From reading, as in 0.5.0: if the managers were copied long after a group without writes, they may rely on a higher index than the copy has. Its commits up to that index are not confirmed.
- Below cluster version 6, a standby does not store the registrations with its source's state. After a restart it requires the ID of the group's last registration for all earlier entries.
