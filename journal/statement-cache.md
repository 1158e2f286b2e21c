# Statement cache, literals and large statements

All figures come from a machine on which other jobs kept the load average between 50 and 100, so only
differences within one alternating run mean anything.

## Simple queries

With a cache keyed by text, `-M extended` costs what `-M prepared` does, but `-M simple` has a new text
each time: parse, bind, plan, encode a fragment, send it, and decode it on the data node.

| Option | Verdict |
|---|---|
| libpg_query's normalizer | Needs a full parse of every text, and replaces literals whose meaning is not that of a parameter (`ORDER BY 1`). |
| A scanner with keyword rules | Fast, but it would have to guess the grammar. |
| A scanner finds the text's shape; the first text of a shape is parsed, and its tree says which literals may be replaced | Chosen. |

Whatever fails in the parameterized form (a type that cannot be inferred, an invalid value) runs again
as written, so errors and their positions are unchanged. Cases that would have changed a result and are
left alone: 2147483648 and 9223372036854775808, whose type depends on a preceding minus sign, and casts
with modifiers. A table with a partial or an expression index keeps its literals, or the index would no
longer match. A protocol test runs 20 literals in 5 templates against PostgreSQL.

Server CPU per transaction in microseconds, all roles and replicas, 64 clients, three alternating rounds
of `benchmarks/client_paths.py`:

| | Simple | Prepared | Ratio |
|---|---|---|---|
| Point read, before | 236, 239, 225 | 191, 180, 159 | 1.24, 1.33, 1.42 |
| Point read, after | 142, 209, 186 | 139, 200, 204 | 1.02, 1.05, 0.91 |
| Transfer, before | 2080, 1950, 1730 | 1400, 1730, 1120 | 1.49, 1.13, 1.54 |
| Transfer, after | 1290, 1590, 1460 | 1220, 1530, 1360 | 1.06, 1.04, 1.07 |

## The prepared path is cache misses

The budget for Bind, Describe, Execute and Sync was 1-2 us. `perf` on one loop with 128 clients gave
the session's own functions 4.9, 4.1 and 6.2 us of the coordinator's 30, 29 and 37; more than half of
the total is the kernel's socket code. No function stood out, and the hottest were those that first
touch a session's memory. Sharing the initial variables between equal sessions, and the Bind buffer
between all, gave 3.6, 2.9 and 5.2 us in the alternate runs, and took an idle session from 7.2 to 6.7 KB.
The budget is not met under this load.

Timeouts do not start a timer per statement. The default idle-in-transaction timeout would arm one
after every interactive statement, so `Deadline` stores the time and lets an earlier timer run on.

## A large statement aborted other clients

A 10 MB query blocked its loop for 2.4 s. The manager expired the loop's session, and an unrelated open
transaction on it failed with 40001. Texts of 256 KiB or more are now parsed and planned on a thread, and
a script yields every 1,024 statements. The longest wait of another session's `SELECT 1`:

| Query | Before | After |
|---|---|---|
| `INSERT` of 1.1 million rows, 14 MB | 1.16 s | 0.24 s |
| A million `SET` statements, 10 MB | 2.41 s | 0.17 s |
| `IN` list of 1.5 million values, 11 MB | 1.93 s | 0.12 s |

Freeing the tree still happens on the loop, as does planning a large prepared statement again after DDL.

## Client paths beside PostgreSQL

`benchmarks/client_paths.py`, with PostgreSQL 15 and two standbys against 4 groups and one coordinator, a million accounts, data
on tmpfs. Each cell has three alternating rounds of wall time per operation, and in parentheses server CPU time over all nodes, in
microseconds. Other jobs kept the load average at 80-125 on the 18 cores, which penalizes every hand-over between processes, so the
wall times need repeating on a quiet machine.

| Case | postgres | snapshard |
|---|---|---|
| COPY in, per row | 2.09 (2.89), 1.46 (2.55), 2.08 (3.33) | 2.16 (3.76), 1.96 (3.41), 1.96 (3.95) |
| COPY out, per row | 0.58 (0.26), 0.55 (0.37), 0.702 (0.53) | 0.491 (0.39), 0.589 (0.42), 0.493 (0.4) |
| SELECT *, per row | 1.43 (0.42), 1.13 (0.4), 1.05 (0.38) | 0.907 (0.32), 0.783 (0.21), 0.89 (0.38) |
| balance, simple, 64 clients | 17.2 (50.4), 23.4 (57.3), 25.4 (77) | 79 (63.7), 95.6 (73), 86.2 (81.9) |
| balance, extended, 64 clients | 24.2 (63), 21.4 (60.1), 25 (77.1) | 84.3 (64.4), 57.2 (81.6), 87.7 (78.6) |
| balance, prepared, 64 clients | 16.2 (33.3), 18.1 (40.2), 14.2 (34.4) | 75.3 (61.3), 60.7 (75.1), 78.4 (73.4) |
| transfer, simple, 64 clients | 257 (688), 326 (722), 322 (855) | 454 (621), 502 (833), 499 (850) |
| transfer, extended, 64 clients | 273 (778), 270 (828), 435 (1040) | 530 (693), 539 (715), 471 (841) |
| transfer, prepared, 64 clients | 212 (533), 187 (588), 294 (578) | 523 (671), 512 (744), 461 (834) |
| balance, prepared, 1 client | 118 (59.2), 33.4 (20.9), 36.9 (22) | 172 (120), 231 (150), 238 (163) |
| connect and read, 1 client | 16800 (9550), 20800 (9860), 20400 (11200) | 6060 (727), 10600 (1200), 9770 (1340) |
| the same with TLS | 23400 (13200), 25400 (12400), 27000 (14500) | 18200 (5450), 11500 (3450), 16800 (4800) |

The three query protocols now cost the same within the noise. COPY and streaming are level with PostgreSQL, and a connection costs
an eighth of its CPU. The worst gap is the autocommit read, at 3-6 times PostgreSQL's wall time: it waits for the manager and then
for a data node, where PostgreSQL stays in one process.
