# An independent search for wrong answers, and indexes across an upgrade

A model-run trial. The model had written none of the fixes for 0.1.0's wrong answers, lost writes and leaks. It used psql and psycopg on
clusters of 1 to 3 groups, with PostgreSQL 15 as the reference, on a machine with a load average of 70 to 110 on 32 cores.

## The original reproductions

| Reproduction | Result |
|---|---|
| The list of differing SQL statements | PostgreSQL's results, except 0A000 for `FETCH BACKWARD` and for one upsert that reads another |
| Batches of 18,000 rows, with each killed primary promoted again | 0 wrong reads of 5,848; with emptied directories, 0 of 2,442 |
| DDL beside a transfer, a foreign key, a row lock and a sequence; lock, check, write | PostgreSQL's result, or 40001 |
| `CREATE UNIQUE INDEX` under timeouts of 1 to 99 ms | 115 successes with an index, and 35 errors without |
| 70 statements and 53 system relations as a role with only write grants; a dropped role | No value disclosed |
| 600,000 rows read after eviction from the page cache, and one flipped bit | Right, and repaired. **0.1.0 passed this script too**, so it proves nothing. `test_table_files.py` aims at the file boundaries: it fails on 0.1.0 and passes now |

Each kind has a test. The batches are tested on a simulated group and on RocksDB, not on real processes.

## Faults found

| Fault | How it was found | State |
|---|---|---|
| After an upgrade, queries through an expression index missed rows | Definitions written for each function in the diff since 0.1.0 | Fixed, below |
| A stored check with `\y` refused rows that it had accepted | The same | Fixed: word boundaries beyond ASCII are implemented. 2,500 random patterns agree with PostgreSQL |
| One view or check that is now rejected made a backup unrestorable | The same | The rows are restored, below |
| Zeroed records in RocksDB's manifest gave wrong rows without an error | Reading its log reader | Fixed, below |
| After a transaction's first query, `LOCK TABLE accounts` did not protect a read of `entries` | 3 of about 50 scripted interleavings | Fixed in 498fa84. All three now give 40001 |
| A deadlock of `FOR UPDATE` and `FOR KEY SHARE` never ended | Twice in over 60,000 transactions on three rows | Fixed in 4f44883. A third holder of the row was the victim again and again. A script of three sessions hung before, and now gives PostgreSQL's 40P01 |
| A bound of a `RANGE` frame had another type than declared, and a corrupted `ANY` aborted a node | Two seeded fuzz tests, once an added function and an added field had shifted their inputs | Fixed |
| An uncorrelated subquery in a `CASE` branch that no row takes can fail the statement | 1 of 241 statements on keys, indexes, joins, windows, time zones, enums and domains | Fixed in the second search |

Nothing wrong came from 14,000 completed transfers and locked checks (interactive, in one string and pipelined) beside timeouts, 65 schema changes and 39 kills. Nor
did it from 568 whole transactions that followed a change on another coordinator, or from the 60,000 transactions above, which each checked
that their statements saw one state.

Two alarms were false. 26000 in psycopg's pipelines occurs on PostgreSQL too. One member could not listen 0.5 s after its kill, probably because the old
process had not exited, and the script had deleted its lock file.

## Definitions that an upgrade changes

Checks and indexes are stored bound, so a stricter binder affects only views and backups. A corrected function affects them all.

| Option for an index | Verdict |
|---|---|
| Tell users to recreate it | What the changelog did. Until they do, results are silently wrong |
| Keep each old function under its old ID | Keeps the wrong results and their code, and no query would match the index again. Not built |
| Build a second index, and swap | The stale one admits duplicates of exactly the affected keys meanwhile. Not built |
| Mark it stale when the catalog is decoded, and rebuild it in place | Chosen. A unique one refuses new keys until then |

A cluster of 400,000 rows was killed under load in 0.1.0 and upgraded. Both coordinators, a data member and a manager were then killed during the rebuild.
Two indexes were valid after 24 s, no commit was lost, and `cluster verify` passed.

A view may subscript `jsonb` with any type, as in 0.1.0. Other views that 0.1.0 accepted still fail when they are read: those with an ungrouped column beside an outer aggregate, an invalid `time`
or `interval` literal, a renamed field of a whole row, or one of two uses of grouping sets that are now refused. A restore lists and omits them.

## The manifest

The store's test accepts an earlier consistent state after damage to the manifest. That is sound, since it equals an old disk. But after a header of zeros, RocksDB skips to the
next block without a report. If that block starts with a whole record, later edits apply without the skipped ones. Of 136 such gaps in a manifest of 17 records,
14 opened and returned wrong rows. The reader now ends at such a header. Reporting corruption instead would discard a store whose file merely ends in zeros after a power loss, possibly on all three members.

## Changed tests

| Test | Verdict |
|---|---|
| Encrypted rows between hosts | As strict. It records every link, and its unencrypted case still proves that it sees the rows |
| The package's libraries | It allows, and requires, exactly one more |
| First statements | The stale snapshot is now forced, but the case of an added check had been replaced. It is back, unforced, because a table lock waits for a paused coordinator |
| The archive of format 1 | It was regenerated. The original still opens and verifies |
| Unique counter values, and `TRUNCATE`, under random faults | They moved from a run of 500 seeds to the SQL simulation, which has 60 |
| Schema changes, deadlocks, the second standby | They assert the new behavior as exactly as the old. The fault tests accept 40P01 wherever they accepted 40001 |

Reading [the argument for forgetting outcomes](outcome-retention.md) against the code found no counterexample. A committed ID below a reported `xmin` has voted, so it is in the
applied log until its decision is.

## A second search

Another model-run trial, by a model that had written none of the code. It used libpq, psycopg and psql on clusters of 2 and 3 groups, from 998fdc0 to 7cafbf7,
with PostgreSQL 15 as the reference and a load average above 100.

| Method | Result |
|---|---|
| 14 clients on 30 accounts, three of them hot. Each update stores its transfer's key and returns the previous one, so every returned row and every `CHECK` error's detail names a predecessor, which must have committed with that balance and version. Transactions were pipelined, one string or interactive. They mixed in idempotency keys, deferred foreign keys, sequences, savepoints, and reads of a fee table that changes together with the hot row | No violation in 82,707 commits, 28,217 `CHECK` failures, 7,072 duplicate keys, 7,898 cancellations and 7,635 locked checks, beside 594 schema changes and table locks, and 110 kills |
| The same checker on PostgreSQL's `REPEATABLE READ` | It reports the known anomaly of lock, check, write, and nothing else. Its other checks were not shown to fail |
| 74 scripts for one or two sessions, compared step by step | Four of the faults below. The other differences were errors, a whole transaction's later snapshot, and DDL that PostgreSQL refuses |
| 80 system relations, `pg_locks` included, as a role without grants, during a lock wait; 27 statements as that role and as one with only write grants | No value disclosed |
| 8 clients changing 6 rows under a deferred unique key | No duplicate in 8,995 reads. Of two writers, the first to commit succeeds; in PostgreSQL the first to write did |
| The nodes' open files during sorts that spill; `PGPASSFILE` with other entries, and with mode 644 | Mode 600, in the data directories; the right entry, and a refusal |
| 0.1.0 was backed up and killed under load, then upgraded and restored | All 1,246 acknowledged commits after the upgrade, and consistent balances in both |
| A backup and restore of everything that the scripts left, with a checksum of each table and view | One view differed |

`cluster verify` passed on every cluster. The random load found nothing, and the scripts that combined two new features found nearly everything.

| Fault | State |
|---|---|
| A first statement that waited for `ALTER COLUMN TYPE` kept literals and parameters of the old type. `'1234567.89'` was stored as 1234570 after a change from `real` to `numeric`, and `'007'` as `'7'`. `RETURNING *` gave 0A000 | Fixed: 40001, which a whole transaction retries. Waiting in `Parse`, as PostgreSQL does, would spare an interactive one the retry, but no lock is held from there to the execution. Not built |
| One that waited for `RENAME VALUE` stored the old label, and a restore of that cluster failed on such a label. `cluster verify` did not notice | Fixed: enum parameters get the current labels when the query starts |
| After `RENAME VALUE`, a view with that label failed and blocked backups, or selected the wrong rows if another value had taken the label | Fixed: the literals in its text are replaced. The first version printed and bound the view again, which caused the last fault of this table without a restore |
| `nextval('q')` in a view draws from whichever sequence now has that name | Fixed: `CREATE VIEW` qualifies the literal, and a rename replaces it, as for enum labels. Storing the OID would also block `DROP`, but would not repair the views of 0.1.0. Not built |
| After a restore, `to_jsonb(t)` in a view lacks the columns that were added after the view | Fixed. The printed query hides them in a subquery, which `*` and unqualified names need. The alias `"whole row"` inside it now makes the binder keep the relation's row. PostgreSQL loads that text, with the old columns only |

The subquery in a `CASE` branch still runs first, so that the expression can go to the data nodes. Its error now travels as a second parameter, which the expression
raises. Evaluating such branches on the coordinator would move every row there, and a second plan could not follow a `WITH` query that has written. Neither was built. At first this covered only `CASE` and `COALESCE`,
because the wrapper costs every `column = (SELECT ...)` a call per row. That cost was within the noise of a busy machine, so it now covers all expressions: with such a filter on 500,000 rows,
the medians of three alternating runs were 25.0, 21.9 and 24.9 ms without it, and 24.5, 24.5 and 22.4 ms with it.

| Changed test | Verdict |
|---|---|
| `\y` in `value_limits.sql` | Stricter. One expected 0A000 became 66 statements that are compared with PostgreSQL, including that pattern |
| `REPEATABLE READ` in `test_protocol.py` | As strict. `SHOW` now differs on purpose under `READ COMMITTED`, which `test_sessions.py` asserts |
| `SurvivesBadMessages` | As strict: the truncated delta must close the link. No unit test covered the now legal gap, so `IgnoresDeltasAfterAGap` sends the old message |
