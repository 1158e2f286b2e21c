# Schema changes and sequences

## No table locks

This was the first design. [Table locks](global-locks.md) were added on top of it later.

PostgreSQL's DDL locks the table. Here a table lock would be a request from every writer to one place, or from the DDL to every group.
The manager's commit step already orders all transactions, so DDL is optimistic: the commit step aborts writers that used an old
definition, and aborts DDL whose scan missed a write.

The second rule starves on a busy table, so a lone `CREATE INDEX` or `ADD CONSTRAINT` publishes its definition first and reads the rows
afterwards. That leaves a half-built object if the coordinator dies, and a half-built unique index refuses rows.

| Option for cleaning up | Verdict |
|---|---|
| Leave it marked invalid, as `CREATE INDEX CONCURRENTLY` does | The operator must notice it, while it rejects writes |
| Remove it after a timeout | Depends on a clock, and a long build looks dead |
| Ignore it in snapshots where its builder has ended | Plans would depend on the snapshot, and could not be cached by catalog version |
| **Record the session's open transaction in it; any coordinator removes it once that has ended** | Chosen: the manager already detects lost coordinators |

Review of that design found three ways in which an unfinished object could do harm: `IF NOT EXISTS` reported success for an index
whose build then failed; `ON DELETE CASCADE` deleted rows for a key that was never validated; and a concurrent rewrite could cluster
the rows by an unfinished primary key, whose removal would then have dropped the table's storage. Each is now excluded. The cluster
test found a fourth defect: a cancel request did not reach the build's own transactions.

## A unique index beside writers

The backfill of a unique index cannot tell whether a key that changed since its snapshot was changed for the row at hand or for a
duplicate, so it failed with 40001 and was retried. The test passed with 2,000 rows. With 200,000 rows and three writers that change
keys, all 20 attempts failed in all three unique builds: a longer scan always meets a changed key, and nothing carried over.

Now a pass skips such keys and commits the rest. The next pass leaves alone every row whose entry is in its snapshot, so only the few
skipped rows can conflict again, and most of them are gone or were given an entry by their writer. The test now uses 50,000 rows.

## Adding a primary key

`pgbench -i` adds its keys after loading. As an index over hidden row IDs, each later look-up would read twice, and often on two
groups. So the table is rewritten in key order. A rewrite cannot run beside writers; fencing them off for its duration would trade a
failed migration for an outage. After three conflicts the key is built online as an index instead.

## Editing the catalog

The editor first treated the catalog as a persistent value and copied its maps for each small change. That was simple, and quadratic:
`DROP SCHEMA CASCADE` over 1,000 tables blocked the event loop until the coordinator's manager session expired. It now copies once per
run, updates the indexes in place, and keeps reverse dependencies. The two changes were made together.

One run each, 3 groups, on a 32-core machine with a load average near 60 and 70. PostgreSQL 15 ran on the same machine without
`fsync` or standbys, so its figures are a lower bound.

| Statement | Before | After | PostgreSQL |
|---|--:|--:|--:|
| 1,000 times `CREATE TABLE` with a serial key and a unique column | 17.5 s | 8.8 s | 1.9 s |
| `DROP SCHEMA CASCADE` of those tables | failed | 0.013 s | 0.89 s |
| On 1 million rows: `ADD PRIMARY KEY` | | 2.5 s | 0.62 s |
| `CREATE INDEX` | | 1.4 s | 0.71 s |
| `CREATE UNIQUE INDEX`, global | | 1.9 s | 0.51 s |
| `ADD CHECK` | | 0.047 s | 0.080 s |
| `ADD FOREIGN KEY` | | 0.18 s | 0.18 s |
| Inserting 200,000 rows with a serial column | | 0.41 s | 0.38 s |

Each DDL statement still takes time in proportion to the size of the catalog, to copy it and to decode the next version.

## Sequences

A round trip to the manager per value is too slow for a bulk insert. A block per coordinator makes values jump between connections,
and survives `setval()`, which then gives duplicates after the usual "load, then set the sequence to the maximum". A block that is
discarded after each statement leaves gaps in a freshly loaded table, where sysbench expects the IDs 1 to N.

So a statement reserves blocks that double in size, and returns the unused end by compare-and-set. A single-row insert costs one
round trip; 200,000 values cost about 30.

The counter stores a distance, not a value, because the manager's only operation is an addition. The differential test showed that it
already includes the next step: after `ALTER SEQUENCE ... INCREMENT 10` the next value was 6 instead of 15. The origin is now shifted
by the difference of the increments.

## A failover during a build

`test_a_build_across_a_failover_is_complete_or_absent` kills a data primary beside three writers, once before the scan and at three later points of a
plain and of a unique build. It accepts a complete index, or 40001 with nothing left in effect. It found no fault: all eight builds of the first run
completed, because a pass is a transaction that the coordinator repeats. The later points are timed from a build without a fault, so they are approximate.

## Deferred foreign keys

PostgreSQL queues an event for each changed row, and skips it at the commit if that row version is dead. Rows here have no version that a
coordinator could hold, and move between groups.

| Option | Verdict |
|---|---|
| Keep the statement's execution, and run its check step at the commit | It reports a reference that a later statement has deleted or repaired, and its plan outlives the transaction's own DDL |
| Keep row keys, and read the rows again | Two round trips for every check, and an update of the primary key must follow the row |
| **Keep key values, and plan a check of the current rows** | Chosen. One round trip when the parent exists, as for an immediate check. Only a missing parent causes a search for children |

A savepoint records the length of the list and which part is checked, so a rollback also restores the checks whose locks it releases.

Deferrable unique constraints were first refused: a unique entry is stored under its key alone, so two cannot exist even briefly. They now have an ordinary
index, and the protocol of a parent's removal: lock the key, and search under the latest snapshot. Unless the key includes the distribution column, each check asks every group.
A deferrable primary key stays refused, because the rows are stored under it.
