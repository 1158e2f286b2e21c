# Indexes whose selectivity is unknown

`IS NULL`, ranges in an `OR`, `LIKE $1`, lists on several columns, and an `ORDER BY` that matches only an index's first columns all read the whole table. Columns had no statistics yet. [Statistics](statistics.md) have since replaced the trials.

## Options

400,000 rows on 2 groups, in milliseconds: the range of three alternating rounds, each the best of four runs. Other jobs overloaded the machine.
The first design was measured in an earlier run, beside its own baseline.

| Query | 0.5.0 | Trial (chosen) | PostgreSQL 15 | Always the index (0.5.0 in that run) |
|---|---|---|---|---|
| `customer_id IS NULL`, 3 rows | 10-19 | 1.4-3.7 | 0.1-0.3 | 1.4-1.6 (6-7) |
| Two ranges in an `OR`, 10 rows | 15-21 | 1.4-2.5 | 0.1-0.5 | 0.6-1.6 (8-9) |
| `LIKE $1` with a prefix | 14-23 | 1.3-1.9 | 0.1-0.2 | 0.7-0.8 (7-9) |
| `ORDER BY placed_at DESC, total LIMIT 3` | 30-44 | 1.1-2.0 | 0.1-0.2 | 1.3-1.9 (35-39) |
| Two lists of 3 values | 4.2-4.9 | 0.4-1.3 | 0.1 | 0.6-2.0 (6) |
| 50 tuples | 201-246 | 1.6-1.9 | 0.3-0.9 | 1.4-1.7 (161-216) |
| `deleted_at IS NULL`, all rows | 14-17 | 19-21 | 26-27 | 81-111 (8-14) |
| Two ranges in an `OR`, most rows | 15-17 | 13-25 | 23-24 | 78-85 (11-14) |
| `LIKE $1` without a prefix | 21-24 | 26-28 | 24-27 | 28-32 (10-11) |
| `ORDER BY` a column with one value, then others | 29-36 | 20-24 | 31-34 | 98-118 (21-28) |

The first design chose these indexes as it chooses a range. That made `deleted_at IS NULL`, which many frameworks index and add to every query, ten times slower: it fetched each row
through the index, and lost the parallel scan. Its `LIKE` had two scans, of which a condition on the pattern enabled one, and lost the parallel scan too.
A probe before the query was not built, because it adds a round trip in the good case.

The chosen design runs the index plan as a *trial*, and restarts with the earlier plan if a group finds more than 2,048 entries. It reuses the fallback of `NOT IN`. A failed trial cost up to about 5 ms here.
Since that measurement, `LIKE $1` without a prefix gives up before it reads an entry: its upper bound was not UTF-8, which the function fuzzer refused.

Lists need no trial. `(a, b) IN (...)` looks up its tuples. Separate lists are combined only while the keys stay below 32 times the lists' size: at 64 times, two lists of 50 values
on accounts with two rows each took 2.5 ms instead of 1.7 ms.

## What stands in the way

- A write, a lock, a join or a subquery gets no trial, because it could not restart or would have to buffer an unbounded result.
- The limit does not grow with the table, so 10,000 matches in a group of 15 million rows still scan it. A failed trial is repeated in each execution. Statistics can replace both.
