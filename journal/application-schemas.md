# Ten public schemas

## Problem

Features were added in the order of how many public schemas each blocked. [The reference](../docs/applications.md) lists what is supported of each.

## Result

blnk, graphile-worker, killbill, midaz, pg-boss, pgledger, river and temporal load unchanged with `psql`. Three of them declare GIN indexes, which are only recorded. No application's own program or test suite was run.

- hyperswitch has 1 failing statement: `COMMIT` in `DO`, which also needs `ctid`.
- lago has 5: two for a materialized view, `unaccent`, `EXCLUDE`, and `pg_partman`, which stock PostgreSQL lacks too.

lago loads in 9 to 18 s, and in 1.8 s on PostgreSQL. No statement took over 50 ms. Each of its 899 `CREATE INDEX` statements is an online build of several transactions (7.1 s in all), and 1,360 `ALTER TABLE` statements took 5.4 s.

Eight clients ran each of these for 4 s at READ COMMITTED, on 4 cores of an overloaded machine, once. The queue statements are our own, after those of the applications. No statement failed, the balances matched the entries, and no job was claimed twice.

| Operations | Snapshard | PostgreSQL 15 |
|---|---|---|
| pgledger transfers among 10 accounts | 2,857 | 4,665 |
| pg-boss: insert and claim a job | 3,145 | 2,286 |
| river: insert and claim a job | 5,483 | 2,708 |

## Row-level security

A user's condition must not see a hidden row, because an error or a function could reveal it. The binder puts the policy's filter below a `Limit` without a count, since every rewrite already stops at a limit.
A new node kind would have needed a case in each rewrite. Only leakproof conditions pass this barrier, so a look-up by key stays a point read.

The reuse had one bug: `FOR UPDATE` moves its locks below limits, and so below the user's conditions. It now skips barriers.

| 200,000 rows, ms | Owner | Under a policy | PostgreSQL, owner | PostgreSQL, under a policy |
|---|---|---|---|---|
| Read by key | 0.25 | 0.24 | 0.12 | 0.11 |
| Update by key | 0.58 | 1.15 | 0.17 | 0.11 |
| Sum | 5.4 | 7.5 | 43.3 | 44.6 |

## Bugs found in a model-run test

- A constraint's error showed the values of a row that a policy hid.
- `TRUNCATE` of a parent skipped the triggers of its partitions.
- At READ COMMITTED, a transaction's second statement failed with `XX000` if its AFTER trigger ran a query. `LocksAllReads` searched only the plan's nodes, which do not contain those calls, so the statement started without a snapshot.
