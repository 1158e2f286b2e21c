# What can be detected when all managers lose commits

## The problem

Three suspected bugs needed the same loss on all three managers, and all three reproduced. The brief promises a commit against one failure per group, and O15 against two lost
directories. The lost commit itself is therefore not promised: no copy of it exists. G1, G3 and P4 do promise that the cluster then stops rather than answers wrongly. So each case
was fixed as far as a running node can have evidence.

| Bug | Evidence that was unused, or misused |
|---|---|
| [Old managers serve while the written group is down](bugs/manager/old_managers_serve_while_written_group_is_down.md) | The other groups had exchanged heartbeats with the newest managers |
| [The last frame and `log/end` are damaged](bugs/manager/damaged_frame_and_end_file_lose_commit.md) | A power loss cannot tear both |
| [A decision under old managers stops the newest](bugs/manager/decision_under_old_managers_stops_newest.md) | The version of a reply proves no commit |

An earlier entry had called the first case undetectable. That was wrong: it compared what the groups stored, not what they could store.

## What no design can detect

In each case, every running node has the same bytes as in a run without any loss, so a program does the same in both.

| Run with a loss | Identical run without one | Promise that a stop or a wait would break |
|---|---|---|
| The managers return to a copy. Each running group has been down since before its first heartbeat after a lost commit, or is an old copy too | All machines lose power at the time of the copy, and the other groups stay down | G6 and P5: a group's failure delays only the transactions that need it |
| The copy lacks only IDs and sequence values that no logged row has used, or DDL of the last heartbeat interval | All machines lose power at the time of the copy | G2: the cluster resumes after a power loss |
| The last frame is damaged and `log/end` is deleted, on all three | A released version, which writes no `log/end`, loses power during a write | The directories of releases open |

In the first case, the managers stop when a group with evidence returns. If they have accepted a write meanwhile, both histories have used the same IDs for different rows. Neither set of
managers can then give right answers, so the newest ones stop too, and a backup is the remedy.

## Undecided writes

Two histories issue the same IDs, so one could [decide a prepare of the other](bugs/manager/prepare_under_old_managers_commits_half_a_transfer.md). A group therefore logs the
positions that heartbeat replies bring, and stops if the managers lack that of its undecided writes.

Those positions can be older than the write, so each prepare and bulk load also has the position of the coordinator that holds its ID. That covers
[a copy of running managers](bugs/manager/copy_of_running_managers_commits_half_a_transfer.md) and
[a data primary that runs throughout the exchange](bugs/manager/primary_that_outlives_managers_commits_half_a_transfer.md).

A transaction that is in flight in the copy belongs to both histories. The copy [aborts it although the newest managers may have committed it](bugs/manager/old_managers_abort_half_a_committed_transfer.md).
The group remembers such aborts, and stops under managers that have committed one.

## A data primary that runs throughout the exchange

It accepted the coordinators of the other history until its first heartbeat reached those managers. `RunningPrimaryTest` showed that it answered their reads, and that their abort
of a reissued ID discarded a write which the newest managers had committed. Links that stay open through the exchange had the same gap, in both directions.

| Option | Result |
|---|---|
| Open a link only under the `HistoryId` of the last heartbeat reply | Misses the links that stay open |
| Close all links when the ID changes | Each manager failover would abort every unprepared transaction |
| Hold a link's messages until a heartbeat confirms its ID | An unbounded queue, and a failover would last until the slower of both nodes has reconnected |
| Each node learns where its previous ID's history ends, and the primary compares that with what it has accepted | Chosen. One message per link and failover, and one comparison per message |

If a coordinator and a primary have seen different ones of several quick manager failovers, the primary cannot connect the two IDs, and closes the link until both have the same.

## Rejected

- **Waiting for every group after a restart of all nodes.** A group needs all three members to resume, so one dead machine after a power loss would stop all 64 groups instead of three, and one lost
  group would make the rows of the others unreachable.
- **Recognizing a copy by its inode or birth time.** A snapshot of a block device keeps both.
- **Logging each commit on every group before its acknowledgement.** Each commit would wait for the slowest group, which breaks G6.
