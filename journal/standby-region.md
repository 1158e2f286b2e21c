# A standby in a second region

## Problem

After the loss of a site, a restore from the archive takes as long as a base backup and a day of log. The targets: reports on whole transactions in a second region, under 2 s behind at 80 ms of round trip,
and writes 30 s after one command.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| Each group replays its source's log, as [first planned](change-log.md) | It scales with the groups. But a reader needs an ID, and one above the source's `xmax` makes later writes visible. Routes change only with the version, so the standby's failovers would shift the source's versions. Cleanup needs two retentions (D12). Each of these changes the manager's or the groups' protocol |
| A subscriber of the change feed | It lacks DDL, roles and sequences, and the source pays for replica identities |
| **A restored cluster that repeats the archived rows and catalog changes as its own transactions** | Atomicity, recovery, long reports and fencing are those of any transaction. All rows pass through one coordinator, and a bulk load is applied only after its commit |

An ordinary cluster pays one lookup in its catalog per locking statement, which was not measured.

## Mistakes

- The reader confirmed a group's entries by the managers' history at the end of its read. After a manager failover that a group had not archived yet, a promotion omitted commits that were archived whole. Seed 330 of the simulation found it. A read now ends at a change of history.
- The first list that shows a gap cannot tell it from a concurrent upload, and counted as the end of the archive. Found by reading.
- Each coordinator removes abandoned online builds, and on a standby every build of the source looks abandoned. Found by reading.

## Limits

- The simulation runs the source first, and repeats its uploads in order while the standby runs. It has no SQL.
- A writer that is open from before the archived log until after the standby's creation stops the standby, because its first rows may exist only in the checkpoint.
- A standby stops at a resize of its source. To follow, it would have to route each write by its bucket's tag, take replicated rows from one group only, and start the new groups' readers at the switch.

## Measurements

`benchmarks/standby.py --groups 2 --coordinators 1 --accounts 100000 --duration 15 --connections 64`, with MinIO behind proxies that add the round trip. Both clusters, MinIO and the closed-loop wallet
shared four cores of a machine with a load average of 20 to 80. The lag is the age of a row that the source updates, as a client of the standby sees it.

| Round trip to the archive | Transactions per second | Median lag, s | Highest lag, s | From `pg_promote()` to the first write, s |
|---|---|---|---|---|
| Source 80 ms, standby 0 | 15,558, 15,795 | 0.48, 0.52 | 0.88, 0.91 | 0.70, 0.30 |
| Both 80 ms | 11,254, 14,207 | 0.71, 0.73 | 1.24, 1.22 | 0.55, 0.29 |

The output of one more series was lost to the timeout of its command. The highest rate that one follower sustains was not measured, nor was anything on separate machines.
