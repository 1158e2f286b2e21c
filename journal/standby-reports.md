# Reports on primaries, or on standbys

A report scans every account, on threads of low priority beside each primary's loop. The standbys hold the same rows and do less. The alternative is c100798, and fdb110f removes it.

## The alternative

- Each coordinator loop keeps a second link per group, to the member after the primary. It sends a large scan there, unless the transaction holds state on the group.
- After taking the snapshot, the coordinator asks the primary for its applied index, and the standby applies up to it. The link to the primary proves the term that the snapshot's route names, and that the
  primary has applied an entry of it. So every commit in the snapshot was prepared at or below that index. The plan was that the standby asks, and compares terms. This way it needs neither, because it applies only committed entries.
- The standby indexes the write sets as a primary does. For a prepared write that has finished in the snapshot, it waits for the logged decision.
- If the link breaks, the scan resumes on the primary.

600 seeds of the simulation passed with it. In every run below, all report totals and the stored data were right.

## Measurements

The wallet on 2 groups and a million accounts, the report repeating without a pause, 6 s, data in memory. Runs alternated on 11 reserved cores of a shared machine. To saturate the primaries,
both were confined to one core that no other node used.

| Primaries' cores | Reports on | tps | Transfer p99, ms | Report, ms | Standbys' loops, cores |
|---|---|---|---|---|---|
| Free; open loop at 8,000/s | Primaries | 8,115, 8,015, 8,004 | 10.6, 11.7, 9.6 | 15, 15, 15 | 0.52, 0.51, 0.51 |
| | Standbys | 7,966, 8,032, 8,000 | 45.6, 11.4, 39.9 | 25, 17, 17 | 0.45, 0.60, 0.57 |
| Saturated; 400 connections | Primaries | 27,506, 28,748, 29,265 | 73, 62, 64 | 164, 112, 162 | 0.22, 0.25, 0.23 |
| | Standbys | 23,784, 31,752, 27,151 | 79, 70, 59 | 30, 25, 28 | 0.45, 0.49, 0.49 |

The two high p99 values were not traced, and may be the shared machine's. With saturated primaries, the standbys also ran five times as many reports, on cores that they shared with the coordinators.

## Decision

Reports stay on the primaries. The guess was that moving them would free a saturated primary. But the low priority already does that: the scans got 0.14 of its core. What suffers is the report, which a standby
finishes five times sooner, and that is not the number that matters. A standby's loop pays for the index and the scans' slices, and the design doubles the links to data nodes and adds a round trip to each large scan.
On an idle group a scan can also wait up to 250 ms for the heartbeat that carries the commit index.

Where a machine hosts primaries and standbys of several groups, as in every documented layout, the standbys have no spare cores of their own either. No switch is kept.
