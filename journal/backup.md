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

At 40 million it was 5.3 s, and the open loop fell behind. No transaction failed.

## Why a backup raises latency

All runs below: 4 million accounts, 4 groups, 1,000 transactions per second on one coordinator with 4 loops, backups with 8 jobs back to back, and a
load average of 77 to 146 on a shared machine. Without a backup, transfer p99 was 19, 20, 26, 45 and once 324 ms, so single runs say little.

| Hypothesis | Observation | Verdict |
|---|---|---|
| COPY holds the loop without yielding | One backup took 964 ms of coordinator CPU (under `strace`) in 2,189 turns with 1,237 socket reads. A stream has one 64 KiB chunk in flight, so it yields after about 0.8 ms | Wrong |
| A low-priority scan thread holds a row cache lock that the loop needs | No sample of a data loop's `wchan` (every 5 ms, four primaries) was in a futex | Wrong |
| A data node's loop encodes the rows | Its CPU per 4 s rose from 227-243 to 413-470 ms. A worker reads a slice of 16,384 rows but encoded only its first chunk | True, small |
| The loops wait for a core | In `schedstat`, a coordinator loop's run queue wait per 4 s rose from 0.7-0.8 to 2.0-2.6 s, for 0.35-0.56 s of CPU | The main cause |

With several runnable threads per core, a thread gets a fraction of one. COPY always has work, so it takes a loop to that share, and each of a transfer's
turns then waits in the run queue. Two changes take work off the loops:

| Change | Gain |
|---|---|
| A large scan returns to the scan worker for each chunk | Data loop CPU per 4 s, with the backup on another coordinator: 199 and 212 ms, against 180 without a backup. No effect on p99 could be seen (101 and 266 ms, against 58 to 174) |
| While other statements start on its loop, COPY TO pauses for 8 times its formatting time. Formatting is about half of its CPU, so it keeps about a fifth of the loop | Measured only with the first change. Transfer p99 in alternating runs: 84, 137, 130 ms, against 186, 176, 250. Backups per run: 5, 5, 5, against 7, 6, 6 |

Only the factor 8 was tried. Formatting on a worker was not built: it costs two wake-ups per batch and leaves decoding and TLS on the loop. The rest of the
increase also appears when the backup uses another coordinator, and even a data loop that does no extra work then waits three times as long for a core. That
points to competition for cores, but only an idle machine can show it. The run with 40 million accounts was not repeated. A large SELECT is not paced.

## On reserved cores

With 11 cores to itself and tmpfs, 4 million accounts, 5,000 transactions per second on one coordinator with 2 loops, transfer p99 was 4.6 ms without
a backup (one run). With 8-job backups back to back it was 10.0, 6.8, 10.4 and 11.0 ms, and 5.6, 8.7 and 6.8 ms in a later version that alternated
with the last three. So the 80 to 140 ms above were mostly competition for cores.

A yield after each 64 KiB of `COPY TO` (8d130ee) was removed again (40cb54d). Beside traffic the statement already pauses there, so it cannot have caused
that difference, and alone the export took 0.85-0.95 s against 0.60-0.77 s.

A large `SELECT` had no pause, and formatted a chunk of every group in one turn. It now yields after each 64 KiB. With `SELECT *` of all accounts back to
back, transfer p99 was 10.5, 13.8 and 15.0 ms before, and 10.6, 9.1 and 8.4 ms after. The versions differed in other changes too, and the backup gained
as much from those, so the yield's own gain is not established. A million rows alone took 0.5 s either way.

## Definitions that did not survive a restore

[A review](design-review-sql.md) found three bugs in the printing of stored expressions by reading, which suggested more.
`tests/cluster/test_backup_round_trip.py` now puts about 130 expressions into a default, a view and, where they are allowed, a check, a generated column
and a partial expression index, beside a schema of unusual objects. After a restore it inserts a row on both sides, and compares rows, views, the
backup's steps and `information_schema.columns`. The steps alone would not do, since both sides can be wrong alike. Each check asserts the value of its
expression, so a changed meaning fails the restore. The test takes 4 to 8 s on a shared machine. These cases failed with the earlier program:

| Definition | Result | Fix |
|---|---|---|
| An operand of more than 1,000 bytes in `BETWEEN`, `NULLIF`, `CASE x WHEN`, or `IN` with arrays | Printed as `...`: a syntax error | The printer recognizes the construct by its bound form, and prints the operand once |
| `DEFAULT NULLIF(nextval('s'), 0)`, or `CASE nextval('s') % 2 WHEN` | **No error**, but the restored default drew several values | The same |
| A column of type `bpchar` without a length | Restored as `character(1)`, so longer rows failed to load | `Type::ToSql()` |
| `CHECK (to_jsonb(t) ? 'a')` | Printed as `ROW(a, b)`, without field names, so rows failed to load | Printed as the table's name at first, and now refused (see below) |
| A view with `TABLE t`, `ONLY (t)` or `public.t.a`, after a column of `t` was added or renamed | The subquery that replaces `t` is invalid there | `ReplaceRelationNames` rewrites that syntax too |

Marking the construct in the bound node was the alternative to recognizing it. That changes the stored format and misses existing definitions. A body
that the planner has changed is not recognized, and `EXPLAIN` shows it as `LET VALUE = ... IN ...`. Stored expressions never pass through the planner.

Three expressions come back equivalent but with another text (`- 3`, a cast of `ARRAY[...]`, `NULL IS DISTINCT FROM NULL`). For those the test compares
only behavior.

## Backups that succeeded but could not be restored

Three cases remained, at first only as a note in the operations guide. Nothing was released, so refusing a construct broke no user.

| Definition | Fix | Rejected alternative |
|---|---|---|
| A `regclass` literal in an index, a generated column or a check | 0A000. So are `regrole` and `regnamespace` literals | Ordering the dump: a restore assigns other OIDs, so stored rows could still violate a check |
| A `regclass` literal in a view that names a later or dropped relation, or needs another `search_path` | `CREATE VIEW` leaves a name that it does not find to the lookup on each use. Unlike in PostgreSQL, a misspelled name thus fails only then | Recording the relation changes the stored format. Failing the backup would let `DROP SEQUENCE` stop all backups |
| One of these literals in a default, after its object was renamed or dropped | Printed as the current name, or as the OID | |
| A whole-row reference in a check or an index, after a column was added or renamed | 0A000 at creation | Refusing `ADD COLUMN` and `RENAME COLUMN` instead, which surprises much later |
| Printed text of more than 500 levels | DDL prints, parses and binds each expression, and fails with 54001 | Computing the printed depth, which repeats the printer's logic |
| A view that `CREATE OR REPLACE` made cyclic, or whose printed text is too deep after `ALTER TABLE` | The dump binds each printed view, and fails with its name | |

The dump also parses every statement. Running them all through `DdlEditor` would check more, but it copies the catalog for each statement, which is
quadratic work on an event loop. It was not built.

A view that wrote `public.t.a` with `FROM t` failed once `t` moved to another schema, because only a schema written in `FROM` was remembered.
`CREATE VIEW` now stores the text with qualified relation names. Printing replaces those names anyway.
