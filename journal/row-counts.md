# Row counts and broadcast joins

## Problem

Every hashed table was assumed to have a million rows. We wrote `benchmarks/finance_reports.sql` before any change, and read its plans with the new
`EXPLAIN ANALYZE`. A seven-table join started with a many-to-many step and made 2.2 million rows for 7,276 results. Most others joined on one
coordinator thread, although one side had a few thousand rows. Adaptive joins spent up to half their time on the method that lost. The changes below were then
tuned on these reports, so they are no longer an unseen set.

## Where the counts come from

Only the last option was built.

| Option | Assessment |
|---|---|
| Counts in the catalog | Each refresh is DDL, and invalidates every plan |
| Exact counters at write-back | It would have to read the row that each write replaces |
| `count(*)` in the background | A scan of a ledger larger than memory, under a snapshot and table locks |
| **Each primary estimates a key range** | 16,384 keys scaled by RocksDB's approximate sizes, plus samples of the row cache's dirty records and of the overlay. It also serves `pg_relation_size` |

For tables of 0.5 to 1.5 million rows the error was 0.4 to 1.5%. The sample first used a stride, which counts double when each key has two versions; it now
uses multiples of the golden ratio. Polling sleeps 500 times as long as a round took, times the number of coordinators.

## Results

8b16ced and 080ce64 alternately, three times, on an otherwise idle 32-core machine (`benchmarks/compare_reports.py`). Ranges in milliseconds. The
changes were not timed one by one.

| Report | Before | After | PostgreSQL |
|---|---:|---:|---:|
| dormant customers | 39-43 | 17-20 | 16-24 |
| revenue in the base currency | 100-143 | 52-56 | 113-125 |
| largest open orders of a segment | 190-223 | 47-65 | 97-139 |
| domestic revenue of a region | 663-751 | 97-102 | 72-510 |
| margin by supplier country and year | 516-758 | 250-267 | 422-491 |
| invoices per customer | 197-236 | 168-190 | 118-168 |
| customers with large orders | 84-103 | 244-280 | 749-890 |
| disputes by country | 33-43 | 10-14 | 20-23 |
| days to pay | 325-341 | 186-244 | 146-282 |
| duplicate invoices of a quarter | 223-289 | 106-117 | 80-89 |
| correlated join on composite keys | 128-151 | 121-160 | 266-312 |
| large join across shards | 177-205 | 133-152 | 94-119 |
| reconciliation across shards | 763-885 | 640-694 | 396-449 |
| join with small hashed tables | 34-43 | 12-13 | 35-47 |
| filtered chain of four tables | 55-60 | 25-32 | 28-32 |
| small table without an index | 12-12 | 4.7-5.6 | 17-24 |
| right side within work_mem | 457-561 | 367-405 | 238-310 |
| right side above work_mem | 1,365-1,536 | 1,259-1,430 | 448-567 |
| nested EXISTS without indexes | 256-321 | 6.8-11 | 4.1-4.8 |

By their plans, broadcasts explain the revenue, margin and open-order reports, and counting the left rows first explains the dormant customers and the disputes.
The hash table with prefetching is the main change for the large joins. The nested `EXISTS` now tests the outermost row once, not for each inner row.

## What failed

- The seven-table join broadcast an intermediate result that was guessed at a quarter of its size, and the fallback repeated the work. A fixed margin of three
  did not prevent it. The geometric mean of the estimate and the unfiltered size did.
- Hashing is symmetric, so the search started a correlated subquery with its uncorrelated table: 13 ms became 361 on a busy machine. A correlated start is now preferred.
- Look-ups into a join cannot be batched, but were costed as if they were: 1,509 requests. An existing test found it once it also ran after `ANALYZE`.
- Rounds of 1,024 look-ups per group, not in all, cut the requests of the largest join from 7,820 to 1,972, and its time little. Its cost is cache misses on the
  primaries, 3.5 s of CPU for 2 million look-ups on a busy machine. The spilling merge join needed 1.5 s of the coordinator's, so it was not preferred. A partitioned hash join was not built.
- "customers with large orders" became 2.5 times slower, and is still three times as fast as on PostgreSQL.
- There are no column statistics, bushy trees or joins between data nodes.
