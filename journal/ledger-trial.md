# A ledger application as a trial

A model that had not written the server wrote a ledger from PostgreSQL habits, after reading only `docs/`. It is kept as
`tests/clients/ledger`: migrations, idempotent payments as one statement and as a pipeline, holds, refunds, a `SKIP LOCKED`
outbox, statements with keyset pagination, reports, CSV import and export, and a read-only role. About 4,400 further
statements, most of them combinations of lists, were compared with PostgreSQL 15 on 3 groups. Nearly half of those were errors on both.

All timings are single runs on a shared machine with a load average above 100, and data in memory. They show gaps of 3 times or more, nothing finer.

## What it tripped over

The application itself ran unchanged. The further statements found these:

| Finding | Outcome |
|---|---|
| **Wrong answer:** `'2024-01-01 03:00'::interval` was read as 2024 years, 1 month, -1 day and 3 hours | Fixed: `22007` |
| 515 of 1,225 function signatures of `pg_proc` gave `42883`, and 156 system relations `42P01`, as if misspelled; so did `ctid` and `xmax` with `42703` | Fixed: `0A000`. A list of names from memory had been the cause, so `test_missing_features.py` now takes them from PostgreSQL's catalog |
| `jsonb_to_recordset($1) AS r(...)`, the usual way to send a batch | Added, except for array columns |
| `ADD CONSTRAINT ... UNIQUE USING INDEX`; `ALTER TABLE ... SET (fillfactor)`; `jsonb_exists_any` | Added |
| `COPY ... ENCODING 'WIN1252'`, which is how Excel saves plain CSV | Added |
| Enums, domains, temporary tables, `LOCK`, advisory locks, `DEFERRABLE`, GIN, `MERGE`, `RETURNING xmax = 0` | Refused with `0A000`. An existing application with any of them needs changes |
| `NULL::some_table` gave `42704`; `rank(1) WITHIN GROUP` and `LIKE` of `bytea` gave `42883` | Fixed: `0A000` |
| `numeric(6, '1')` gives `42601`; `rank(1)` without `WITHIN GROUP` gives `42883` instead of `42809` | Open |
| After a line feed in a quoted cell of a CRLF file, a `COPY` error counts that line, and PostgreSQL does not | Left: the number is the line of the file |
| A migration that builds an index inside a transaction fails with `40001` beside writers, where PostgreSQL blocks them | Documented. Run it as a statement of its own |

A wrong guess: under contention the pipeline failed with `26000`, "prepared statement does not exist", which looked like a fault of
the server's retries. psycopg 3.1.7 does the same on PostgreSQL: it believes that a Parse message in an aborted pipeline took effect.

## Plans

With 50,000 accounts, 200,000 payments and 400,000 entries, about 50 queries and writes gave PostgreSQL's results. The gaps, in ms:

| Statement | First run | After planner changes | PostgreSQL |
|---|---|---|---|
| `source_id = 5 OR target_id = 5`, the history of an account | 40 | 3 | 1 to 6 |
| `min(id), max(id)` | 26 | 2 | 1 |
| `key LIKE 'k19999%'` | 57 | 2 | 1 to 2 |
| A correlated `count(*)` by an index without the distribution column | 6,750 | 209 | 278 to 338 |
| A replicated table, two left joins and `ROLLUP` | 3,170 | 3,045 | 920 to 955 |
| `CREATE INDEX` on 200,000 rows | 379 to 539 | 240 to 605 | 102 to 157 |

Payments per second with foreign keys, from pgbench, three alternating runs of 2 s:

| Clients | Interactive | Pipeline | One statement |
|---|---|---|---|
| 1 | 632, 512, 453 | 956, 766, 672 | 605, 835, 710 |
| 16 | 1,090, 930, 1,028 | 1,056, 1,417, 1,816 | 1,411, 1,657, 2,017 |

On 3 million rows with `work_mem = 8MB`, joins, grouping, windows, `EXCEPT` and `count(DISTINCT)` raised no process's peak memory by more
than 31 MiB. `NOT IN` took 105 MiB. `percentile_disc` does not spill, and took 461 MiB. Its sort is bounded, but its accumulator
collects the sorted rows, because the position of the result depends on their count. Accumulators have no access to spill files, but
they need none: the operator now shows them each row on its way into the sort, so they know the count and keep only the requested ranks.
A median of 3 million generated integers then raised the coordinator's peak memory by 12 MiB.

## Long chains of conditions

`id = 1 OR id = 2 ...` with 50,000 terms ran for over 20 s. Planning was not the cause: `EXPLAIN` took 0.25 s, and `perf` put 71% of the
samples in `Evaluator::Test`. The scan read only the listed keys, but the `OR` remained as its filter, so the cost was rows times terms.
Normalization now merges adjacent comparisons with constants into `= ANY` or `<> ALL`, which use a binary search. Single runs on a shared
machine, `count(*)` of 50,000 rows, in seconds, with a `statement_timeout` of 4 s:

| Chain | 12,500 terms, before | After | 50,000 terms, before | After |
|---|---|---|---|---|
| `OR` of `=` on the key | 0.54 | 0.03 | timeout | 0.24 |
| `OR` of `=` on an unindexed integer | 3.25 | 0.06 | timeout | 0.16 |
| `OR` of `=` on unindexed text | timeout | 0.10 | timeout | 0.24 |
| `AND` of `<>` | 3.93 | 0.05 | timeout | 0.20 |
| `AND` of `>`, not merged | 3.51 | timeout | timeout | timeout |
| `OR` of `(id = n AND v = n)`, not merged | 1.55 | 0.97 | timeout | timeout |

The last two still cost rows times terms.

## Concurrency

22 interleavings of foreign keys, unique keys, savepoints, `SKIP LOCKED` and DDL were compared with PostgreSQL's `REPEATABLE READ`. 15
were equal. Five differ because DDL takes no lock and aborts writers instead, and two give `40001` for a key that changed after the snapshot.

For 70 s, six clients changed parents, children, unique values and distribution columns, while one rebuilt indexes and one checked
snapshots, and 23 primaries and coordinators were killed and restarted. None of 3,416 snapshots had a duplicate or an orphan, and each of 54 built
indexes agreed with a scan. `test_ledger.py` keeps a short form: it kills each group's primary during an index build, and then the manager's.
