# How soon a silent primary is replaced

Writes must resume within 2 s of a silent failure; the aim is 1 s. The figures are the longest time without a write in `OutageTest`, with a host per node.

| Fault | Before | The primary announces that it steps down | And an adaptive timeout (e5da59d7, not adopted) |
|---|--:|--:|--:|
| A data primary is silent | 1.48 s | Not affected | 0.77 s |
| The manager primary is silent | 1.60 s | Not affected | 1.02 s |
| A data primary cannot receive | 2.70 s | 1.44 s | 0.76 s |
| The manager primary cannot receive | 3.10 s | 1.69 s | 0.99 s |

A primary that could not receive kept sending heartbeats until it stepped down, and only then did the standbys' timeout start.

## The adaptive timeout

In e5da59d7 the election timeout is twice the longest recent silence, between 0.7 and 1.4 s, with heartbeats every 100 ms. A proxy leaves a silent manager after 0.8 s,
and after 1.5 s for the following minute. Host stalls of 50 to 300 ms caused no failover in the simulator.

On real processes (4 groups, 3,000 transactions a second, three runs), the slowest transaction after a pause of a data primary took 1.50 s without it and 0.89 s with it.
For the manager primary it took 1.57 and 0.82 s; some of the pauses missed the measured seconds. After a kill it took at most 0.12 s in both. The idle cluster's CPU time rose by about a quarter.

It was not adopted, because the first pause of 1.1 s then causes a failover, which aborts the group's open transactions.
`tests/regressions/links/short_pauses_disable_forwarding.py` requires that they survive it. No timeout can meet both that and the aim of 1 s.

## A timeout that follows the load

[At peak](failures-at-peak.md), 1.4 s left too little of the 2 s: the slowest transactions took 2.2 and 2.3 s. The longest scheduling stall on those 31 machines in 27 minutes was 141 ms.
`SilenceTimeout` is now 0.9 s while a primary sends over 100 appends a second and has had no stall of 0.4 s for 5 minutes, and otherwise 1.4 s.
A lightly loaded group thus survives the pauses of 1.1 s, and heartbeats cost no more. The cost is that the first pause of 0.9 to 1.4 s of a busy primary causes a failover.
In the simulator, a busy data primary's outage fell from 1.46 to 0.94 s, and the manager primary's from 1.55 to 1.01 s.

## Successors

Member 1 always campaigned first, so one neighbour took all primaries of a failed host. Member 2 is now first in every second group of a host.
The effect on latency has not been measured.

## Not ported from f3ce196b

The expiry of a blocking coordinator's session after 0.7 s, which had an open fault there, and the second design for degraded primaries, which also detects packet loss.

## A report whose coordinator pauses

A snapshot younger than 5 s is not pinned yet, so it lapses when the session expires. Holding the expired session's horizon would keep every version in memory.

| Option | Assessment |
|---|---|
| Each loop pins its 8 oldest snapshots after 0.5 s | Drafted. It misses a report that has just begun |
| **The expiry pins the range from the horizon to the current version** | Complete. Data nodes then write history for up to 60 s, as for any long report, also if the link has closed without a silence, since [a filter can reset it](bugs/transactions/rejecting_partition_ends_new_report.md) |

The first version skipped the range after any closed link, and its test failed: the manager's end of a silent link times out just before the session expires.

After a crash, an importer needs the snapshot's list. An identifier that contains the list would be up to 40 KB long, and need a signature and a check of the managers' history.
So `pg_export_snapshot()` stores a copy in its manager session, at the cost of one log entry, and an importer takes the pin over.
