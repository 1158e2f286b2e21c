# Backup at one snapshot, in parallel

## Problem

A backup must be consistent across groups, restore into any number of groups, and not be limited by one thread. Copying files would tie it to the
number of groups and to the stored format, and would need a consistent cut of 65 logs. So it is logical: SQL and COPY text.

## Sharing a snapshot

One session's COPY formats every row on one coordinator thread. More sessions need the same snapshot.

| Option | Result |
|---|---|
| The identifier contains the snapshot | No lookup, but data nodes cache snapshots by version, so a made-up one would corrupt other sessions' reads. Rejected. |
| The importer registers the snapshot for cleanup, as in PostgreSQL | A horizon never goes back and an old snapshot is never newly pinned, so this needs a transfer through the manager. Not built. |
| The identifier names the exporting session, which alone retains the snapshot | Chosen. Data nodes already refuse a snapshot that they have not kept, so the worst case is 72000, never a wrong row. |

The importer keeps its own catalog and fails if the version differs, which avoids shipping catalogs. The backup retries that.

## Splitting a table

A filter on the hash of the key would make every job scan every row, and key ranges need statistics. `COPY ... (SHARD n)` sends the ordinary scan
to one group, so each row is read once. A table's parallelism is thus limited to the number of groups.

## Restore

Chunks of 8 MiB are independent transactions, so a failover costs one chunk. Indexes are created before the rows: all jobs then share their cost, and
no single transaction has to build one. Building them afterwards was not measured. The first version created roles last, to keep clients out of a partial
restore; the test found that a schema's owner can only be set at its creation. Roles now come first, and get LOGIN last.

## Measurements

Source: 4 groups, 2 coordinators with 4 loops each, under an open loop of 2,000 wallet transactions per second. Target: 6 groups. Everything was on
tmpfs and 18 cores, with a load average of 70 to 107 from other work. After each restore the wallet's check of totals and ledger passed.

| Accounts | Backup, 1 job | Backup, 8 jobs | Size | Restore, 8 jobs |
|---|---|---|---|---|
| 4 million | 4.2, 3.3, 2.5 s | 1.5, 1.8, 1.3, 1.0 s | 15 MB | 3.3 s (one run) |
| 40 million | | 13.7, 13.7, 13.7 s | 143 MB | 36.5 s (one run) |

The client's memory stayed below 135 MB at both sizes.

**A backup hurts the latency of the coordinators that it uses.** Transfer p99 in ms at 4 million accounts, with backups back to back, alternating:

| No backup | 2 jobs | 8 jobs |
|---|---|---|
| 33, 54, 133 | 67, 1311, 573 | 190, 1196, 2359 |

At 40 million it was 5.3 s, and the open loop fell behind. No transaction failed. The likely cause is that COPY keeps an event loop busy, so each of a
transfer's round trips waits for its time slice, and on an oversubscribed machine a busy thread also waits for a core. That was not isolated, and the
runs need repeating on an idle machine. Formatting COPY text on the data nodes' low-priority scan threads would remove the work from the loops.
