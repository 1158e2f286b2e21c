# Correlated subqueries that join tables

## Problem

TPC-C's tenth consistency check took over 120 s, against 0.4 s on PostgreSQL. `benchmarks/report_families.sql` was
written to find similar gaps, and its plans showed five causes.

| Cause | Change |
|---|---|
| Any prefix of two key columns was estimated at 10 rows, so a district's order lines looked as cheap as one order's | Each open key column multiplies the estimate, and an index that matches more of the same conditions wins |
| A scalar subquery that joined across shards ran on the coordinator, with round trips for each outer row | Its tables are left-joined to batches of outer rows, and a sorted aggregate restores one row for each |
| The correlation of an `EXISTS` had been pushed below its join, so it could not be a hash join | It is pulled up again, and the join is planned both ways |
| A subquery that read only the outermost row counted as invariant in the inner loop, and scanned its table for each outermost row | It is planned within the loop that changes it, and gets a hash table |
| Join order ignored that a filter on the first table shrinks every later step | The filter's share carries through the chain |

## Results

40,000 customers, 4 groups, three alternating runs, as the range in milliseconds. The machine had a load of about 60 on 32
cores, and only the old binary (f82de28) had profile-guided optimization, so a factor below 2 means nothing. The changes were
not timed one by one, but each row's plan differs by the one change that it names.

| Statement | Change | Before | After | PostgreSQL |
|---|---|---:|---:|---:|
| correlated join on composite keys | prefixes | over 4,000 (timeout) | 198-211 | 342-502 |
| one customer's lines | prefixes | 12-16 | 2.1-3.3 | 0.8-1.1 |
| correlated join by keys | batches | 142-190 | 15-26 | 12-18 |
| correlated join across shards | batches | 107-205 | 95-119 | 44-56 |
| EXISTS with a join | pull-up | 372-490 | 5.3-5.8 | 2.0-2.6 |
| nested EXISTS | enclosing loop | 1,162-2,562 | 7-16 | 11-23 |
| filtered chain of four tables | join order | 380-842 | 114-177 | 38-82 |
| large join across shards | look-up cost | 305-492 | 346-440 | 136-168 |
| revenue by brand and segment | look-up cost | 260-463 | 345-676 | 176-314 |

No plan of `query_families.sql` changed.

## What did not help, and what was not built

- An adaptive join now counts a remote look-up as 16 scanned rows instead of 4, so it sends a quarter of the look-ups before it
  hashes. The last two rows show no gain above the noise: one coordinator thread still joins all rows.
- Moving the inner `NOT EXISTS` out of the outer `EXISTS` never applied. Inner subqueries are optimized first, so by then it is an
  anti join and no longer a condition.
- `EXISTS` does not use the batches. They read every match, so a key with many rows would lose its early exit.
- There are still no row counts. Without them every hashed table is assumed to have a million rows, and a right side that exceeds
  `work_mem` is looked up for every left row.
