# Moving a Django ledger in and out

A model that had not written the server wrote a double-entry ledger in Django 3.2 from PostgreSQL habits: auth, sessions and admin, UUID keys, decimals,
JSON and arrays, check and deferred unique constraints, and partial, covering and expression indexes. A payment is `get_or_create` on an idempotency key,
`select_for_update` on two accounts, `bulk_create`, `F` updates, daily totals, an outbox row and `on_commit`. There is no retry loop.
It ran on PostgreSQL 15 with the `C.UTF-8` locale, and on 3 groups and 2 coordinators with READ COMMITTED as the role's default.
The application is not kept in the repository. The machine's load average was 60 to 80, so times show only large gaps. No node was failed.

**It did not move unchanged:** one `inet` column had to become `varchar`, and the tests need a setting and a cluster of their own. It got no wrong answer.

## What worked

| Step | Result |
|---|---|
| `pg_dump` into Snapshard | `dumpdata` and `inspectdb` print the same bytes on both |
| 83 ORM expressions and groups of admin pages: windows, subqueries, JSON and array lookups, time zones, `iterator()`, bulk writes, constraint errors | 80 equal. Three give `0A000` |
| 22 threads for 10 s on both coordinators: racing idempotency keys on 12 accounts, `skip_locked`, `nowait` in a nested block, `update_or_create`, `ignore_conflicts`, audits | No unexpected error. Every audit balanced, no message was sent twice, and `on_commit` ran once per payment |
| 19 migrations beside 11 such threads, then reversed without traffic | Each passed at its first attempt. PostgreSQL failed one with `40P01`. The dumped tables, constraints and indexes differ only in `varchar_pattern_ops` |
| A finance role with grants, default privileges, a timeout and a connection limit | Writes, locks, other tables and a third connection were refused |
| `pg_stat_statements` and `EXPLAIN ANALYZE` | They showed the outbox poll as the largest total, and its plan |
| `loaddata` of 3,456 objects, `sqlsequencereset`, and 8 tests with `TestCase` and `TransactionTestCase` | Equal to PostgreSQL, with the changes below |
| `pg_dump` back into PostgreSQL | No error, the same `dumpdata` and the same 80 results. The workers ran there |

With 100,000 more entries, 15 queries and writes were timed three times each. The largest gaps were a correlated sum for each of 2,050 accounts (240 to 264 ms against
68 to 97), a payment (16 to 28 against 6 to 12) and a cascading delete (7 to 13 against 2 to 3). In the 10 s run the workers finished 305 payment calls, against
1,024 on PostgreSQL, which ran at the same time and had no standbys.

## What it tripped on

| Reproduction | Outcome |
|---|---|
| `SET ROLE x; BEGIN ISOLATION LEVEL READ COMMITTED` in one query string gave `25001`. `BEGIN; SET LOCAL ROLE x` also fixed the snapshot before the first query | Fixed |
| A: `BEGIN; ALTER TABLE p ADD x int`. B: `BEGIN`, then `SELECT * FROM p FOR UPDATE`. A: `COMMIT`. B got `40001`, also at READ COMMITTED | Fixed for simple queries, which psycopg2 sends. Documented for the extended protocol |
| M: `BEGIN; ALTER TABLE q ADD x int`. A: `BEGIN; UPDATE p ...; INSERT INTO q ...`. B updates A's row. A gets `40001` although there is no cycle; on PostgreSQL it waits | Open, documented |
| `CREATE TABLE t (a inet)`, from `GenericIPAddressField`, gives `0A000`. Changing the column is not enough, because the first migration still creates it | Open, documented |
| `manage.py test` stops at `CREATE DATABASE`, also with `--keepdb` | Open, documented: `--keepdb` with the test database `postgres` works |
| With that setting, the tests erased the 1,124 entries that had been loaded under another database name | Open: any name selects the one database. The docs now warn of it |
| `CREATE USER app CREATEDB`, `ALTER DATABASE ... OWNER TO`, `GRANT ALL ON DATABASE`, `GRANT SELECT (column)`, `GRANT pg_read_all_data` | Open, documented. Grants on the schema and a view replaced them |
| `Corr`, `SearchVector`, `explain(format="json")`, GIN and BRIN indexes, `CREATE EXTENSION pgcrypto`, `pg_stat_user_tables`, `pg_blocking_pids` | `0A000`, documented |

## SET ROLE

Its privilege check needs the current roles, and got them by taking the transaction's snapshot. The first idea was to discard that transaction when the level changes.
That needs proof that nothing else has used it, where a mistake loses writes, and a retry would lose its age. The check now uses a transaction of its own, as a login does.
It costs one more request to the manager if `SET ROLE` precedes the first query, which was not measured.

## Requests that fail during migrations

A query is planned before it waits for DDL. If the DDL changed its types, it failed so that a retry would parse it again, but only a whole transaction is retried.
The client of a simple query has seen no types yet, so the session now prepares the statement again. Failed requests during the 19 migrations, one number per run:

| Variant | "Concurrent schema change" | "Possible deadlock" | Payments created |
|---|---|---|---|
| PostgreSQL | 0 | 0 | 849 |
| Before the fix | 8 | 11 | 708 |
| After it | 0, 0 | 3, 5 | 705, 620 |
| Each atomic migration starts with `LOCK TABLE` on all five tables that a payment writes | 0, 0, 0 | 0, 1, 0 | 317, 291, 181 |
| The same on only the table that it writes first | 0, 0, 0 | 0, 0, 0 | 147, 147, 163 |

The runs lasted 18 to 35 s, and the last six had less CPU time, so they are weak evidence, and their traffic may have ended before the last migrations.
With the last variant a payment waits before it holds any row, so nobody can wait for it. The rule itself is in [global locks](global-locks.md). Removing it needs
one deadlock search over row locks and table locks, which was not built.
