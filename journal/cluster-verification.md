# Verifying replicas, indexes and foreign keys online

Faults of 0.1.0 could leave wrong rows behind without any error, and an operator had no way to look for them.

## Reading a standby at a snapshot

A standby has no index over its unstored commits.

| Option | Assessment |
|---|---|
| A log record that makes each member compute a checksum at that index | Members write back at different times, so each would need a RocksDB snapshot and a copy of its row cache. It also changes the log format, and gives no common point across groups |
| Build an overlay on the standby | Memory and loop time in proportion to the recent commits, and a second user of the primary's slicing |
| **Wait until the snapshot's commits are stored** | The horizon passes a held snapshot after 5 s, and the history keeps what it sees. The scan is then a plain read of the store, which is also the thing to verify |

Only the last was built. A member must not be asked before it has received the prepares, so the command first reads the primary's applied index. The highest
*last* index of the members would be wrong: an uncommitted entry can be truncated, and an idle group then never reaches it.

## Indexes

A look-up of each row's entry is a random read, and for a global index a remote one. Instead each node sums the hashes of the entries that its rows imply, and of
the entries that it has. The hash of a global entry includes its group, so the sums over all groups are equal only if each entry is in the right place. Two rows with one
unique key imply two entries, so uniqueness needs no check of its own.

A sum says nothing about which row differs. It is therefore kept in 64 partitions by key hash. A difference is narrowed by further scans, 64-fold each, until both sides have
at most 20,000 records, which are then listed. Intact data costs one scan.

Foreign keys are inclusions, which sums cannot test. They run as anti-joins in the session that holds the snapshot.

On 4 groups of one overloaded machine, 40 million rows took 37 s. A further table of 4 million rows with a global unique index and a foreign key to them brought that
to 93 s, with 20 MB in the command and 99 MB in the coordinator. `ALTER TABLE` had taken 57 s to validate the same key, so the join's look-ups are probably most of the increase.
