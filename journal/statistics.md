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
