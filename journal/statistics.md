# Statistics from samples, and plans for parameter values

The planner guessed every selectivity, and made one plan for all values. It read an index with one value in place of a selective one, and a
`LIMIT` did not end a grouping. `benchmarks/selective_families.sql` has the shapes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where statistics live | A sample of raw rows in each event loop of a coordinator. A distribution is derived on first use, so a new index on an expression has one at once. | In the catalog: each refresh would be DDL, which replaces all plans and conflicts with writers. Not built. |
| How rows are sampled | A group command without a snapshot. It finds evenly spaced keys from the store's size estimates, reads a few rows at each, and adds a sample of the versions that are only in memory. | A query under a snapshot: it would miss rows that are only in memory when it splits the keys, wait for undecided writers, and pin versions. Not built. |
| Parameter values | The planner records each question that it asks about a value, with the answer. A plan is reused while the answers stay the same. | Planning each execution, as PostgreSQL first does: every plan's fragments would be sent to and decoded by all groups. Not built. |
| Which plan a session sees | The generic one. A variant runs in its place only if it keeps the properties on which the session has acted, such as starting early. So writes get statistics too. | Replacing the statement's plan, as row counts do: they had to exclude all statements that can start early. |
| Roles that see only some rows | No comparison of their values with the sample | Hiding only the estimates: a range's plan flips at a sampled value, so `EXPLAIN` could bisect it. |
| [Trials](trial-plans.md) | Deleted | They applied to no write or join, and repeated a failure in each execution. |

## What failed

- Costs alone chose the wrong first table of a correlated join: 69 ms instead of 17 ms. The cost of a scan counted for each outer row, although its hash table is built once.
  The earlier rule, which starts with the indexed table, stays wherever a value is unknown.
- The first rule for `EXISTS` hoisted nothing, because the inner `NOT EXISTS` had already become an anti join within its subquery.
- A join with 8 left rows first ran a parallel stage, only to find that look-ups were cheaper. An estimate now skips that stage.
- The blocks at the ends of a table's keys had the weight of a whole interval, so a rare state of the newest rows was estimated at 6,287 rows instead of 200. They now count only for themselves.
- Sampling on a low-priority thread exceeded the 0.5 s wait on a busy machine.
- With estimates, `IN (subquery)` became look-ups from a large `DISTINCT` (6 s instead of 1 ms), and `max()` in a loop lost its index (360 ms instead of 0.8 ms). Only new application queries showed both.

## Results

400,000 rows, 4 groups, on a shared machine under heavy load; the minimum of at least 3 runs, in ms.

| Query | Before | After | PostgreSQL 15 |
|---|---|---|---|
| An index with one value beside a selective one | 62 | 0.4 to 1.1 | 0.2 to 0.5 |
| Partial index with a parameter | 25 | 0.8 | 0.24 |
| Optional filter | 16 | 0.4 to 1.1 | 0.3 |
| Newest rows of a large merchant | 29 | 0.2 | 0.2 |
| Wide range | 45 | 20 | 23 |
| Page of a grouped join | 102 | 0.84 | 0.33 |
| Page by row number | 74 | 0.25 | 0.18 |
| Page of `UNION ALL` | 84 | 0.57 | 0.21 |
| Set-returning SQL function | 840 | 0.19 | 0.19 |
| Scalar SQL function | 447 | 0.3 | 0.22 |
| Nested `NOT EXISTS` | 1,385 | 1.5 | 1.9 |

Sorted batches behind an index, with 1,000,000 rows and a cache of 32 MB: 3,000 uncached rows take 84 to 138 ms instead of 305 to 358 ms. Cached rows take as long as before.

## What remains

Of 40 further application queries, 4 take over 3 times PostgreSQL's time plus 1 ms: `EXISTS` over a join across shards (76 ms against 1.1), a filter on `dense_rank()` (472 against 0.3),
`OFFSET 2000` (8.7 against 0.8) and a grouped page (3.6 against 0.36).
