# Erasure, databases and materialized views

## Decisions

| Subject | Choice | Reason |
|---|---|---|
| [`VACUUM FULL`](../src/datanode/erasure.md) | Each member compacts, starts a log segment, and waits for ordinary truncation | It respects every log hold, and needs no durable state |
| Hot keys | A primary reads its recent log on demand | Transactions do no extra work |
| Databases | One catalog, in which a tag names each definition's database | Snapshots, resizes and the archive need no change. DDL in two databases can conflict |
| Materialized views | A table with a stored query | Indexes, privileges and backups treat it as a table |
| Temporary tables | Not built | In the shared catalog, each would conflict with concurrent DDL and invalidate all plans |

## Tools and several databases

| Tool | Finding | Change |
|---|---|---|
| `cluster verify` | It checked only the configured database, and exited with 0 | One session for each database. A shared snapshot would fail beside DDL, and no constraint spans databases |
| `restore` | The first database's roles made the cluster "not empty" | Existing roles are kept. Overwriting them would reset the passwords and settings of live databases |
| Change feed | `pg_replication_slots` named the reader's database | It names the configured one |
| `VACUUM FULL` | It erases dropped columns only in its database | A notice says so |
| `backup`, resize, archive, standby | None omits a database silently | Tests only |

`CatalogBucketResolver` and the rebuild of stale indexes read only the configured database. They serve data of releases that had no other one. A release that raises `kFunctionVersion` must extend the rebuild.

## Timings

Milliseconds, measured once, with 2 groups on 4 cores of a machine whose load average was above 40. They show only the order of magnitude.

| Statement | Snapshard | PostgreSQL |
|---|---:|---:|
| `VACUUM FULL`, 100 / 200,000 rows | 2,525 / 2,624 | 3.6 / 540 |
| `pg_total_relation_size`, 100 / 200,000 rows | 4.1 / 20 | 0.1 / 0.1 |
| `REFRESH MATERIALIZED VIEW`, 100 / 200,000 rows | 11 / 412 | 5.1 / 111 |
| `MERGE`, 1 / 200,000 rows | 3.9 / 505 | 0.17 / 964 |
| Unique `citext`: one look-up / 200,000 inserted rows | 0.5 / 526 | 0.11 / 1,200 |
| `CREATE DATABASE` | 3.2 | 28 |
| 200,000 day-first date casts | 29 | 69 |
| `crypt` with bcrypt at cost 10 / `encrypt` of 10 MB | 61 / 40 | 54 / 115 |
