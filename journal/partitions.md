# Range and list partitions

## Problem

A ledger removes an old month. `DELETE` writes a tombstone for each row and index entry, and frees the space only after compactions.

## Options

Only the second was built.

| Option | Assessment |
|---|---|
| Expand the parent to a `UNION ALL` of its partitions | Plans grow with the partition count. Point reads, locks, upserts and foreign keys would each need a second path |
| **The parent is one table for the planner. The data node chooses the partitions' storage IDs** | Those paths are shared, and pruning sees the values of parameters. A query on the parent cannot use an index of only one partition |

## Measurements

Milliseconds for 480,000 rows in 24 partitions, on 2 groups and 4 cores of an overloaded machine. They are single runs. PostgreSQL 15 has the settings of the tests.

| | Partitioned | Plain | PostgreSQL, partitioned | PostgreSQL, plain |
|---|---|---|---|---|
| Load | 1,218 | 1,372 | 2,291 | 3,298 |
| Insert one row | 2.18 | 1.42 | 0.15 | 0.07 |
| An account's last 10 entries | 0.70 | 0.29 | 0.34 | 0.09 |
| Count one month | 1.46 | 27.9 | 2.19 | 39.1 |
| Count all | 15.1 | 12.4 | 27.8 | 30.5 |

Beside 8 writers, dropping a partition took 22 ms, detaching 10 ms and creating 19 ms. No write failed, and the slowest took 60 ms. The table files shrank from 408 to 161 MB within 10 s.

## Bugs found

- An online `ADD FOREIGN KEY` validated only the last partition.
- The statement order of `pg_dump` failed to restore.
- A row that moved between partitions fired other triggers than in PostgreSQL. That case is now refused.
