# Row counts, batched look-ups and spilling joins

## Problem

Every hashed table counted as a million rows. One customer's latest 20 payments scanned all payments: the greedy search took a cross product with the
replicated table as its cheapest second step, which made the right start look expensive. A join through a global unique index took two round trips for
each row. Above `work_mem`, an adaptive join looked up every left row.

## Where the counts come from

| Option | Assessment |
|---|---|
| Counts in the catalog | Each refresh is DDL, and invalidates every plan |
| `count(*)` in the background | A scan of the ledger, under a snapshot and table locks |
| Primaries estimate a key range, and coordinators poll all tables (f3ce196b) | A workload without joins pays for it, and a first report can precede the first poll |
| **The same estimate, on demand** | Only statements with two or more scans cause or check a measurement. The first waits up to 100 ms for it |

A primary scales a 512 KiB prefix by RocksDB's approximate sizes, and adds samples of the row cache's dirty records and of the overlay. Each event loop has its own
counts, so no lock is needed, but each loop measures by itself. Counts never choose an index and are at least 1,000, so an outdated one cannot turn a look-up into a scan.

## Results

`benchmarks/finance_reports.sql` with a million entries, 4 groups, on 4 cores of a machine whose load average was 30 to 50. Ranges in milliseconds of three or five
alternating runs. Each row names the change that its plan uses; the changes were not built one by one.

| Statement | Change | Before | After |
|---|---|---:|---:|
| Latest 20 payments, with planning | Cross products last; row counts | 111-147 | 1.6-2.6 |
| Left join on a global unique key | Two batched steps, and their cost | over 3,000 | 296-363 |
| `UPDATE FROM` on that key | The same | over 3,000 | 360-417 |
| `EXISTS` with `random()`, by a unique key | Prefetched point reads | 1,770-1,899 | 31-35 |
| Join to `DISTINCT`; to `string_agg` | One hash join, chosen by the estimates | over 3,000 | 163-219; 233-314 |
| Entries against payments | Plain hash join; 64 probes at a time | 684-934 | 420-728 |
| Five-table star join | Transfer costs | 327-716 | 325-399 |
| Adaptive join with `work_mem` 8 MB | Spills to a merge join | 927-1,521 | 574-715 |
| `regexp_replace` with alternatives in a group | Table of ASCII classes; RE2 finds no groups | 565-782 | 375-557 |

Seven of the ten reports remain 1.4 to 2.2 times slower than on parallel PostgreSQL, and the median ratio is 1.5, in one run. Each of them ends on one coordinator thread:
see [row-redistribution.md](row-redistribution.md).

## What failed

- A hash join with 32 partitions in `RowBuffer`s (7e86d36e, removed by the commit that adds this file) took 609-930 ms where sorting and merging took 443-478. The input was
  partly sorted, which favors the sort; random keys were not tried.
- Charging the transfer of the left rows at each step, and none for the right rows, started the star join with its smallest table: 839-1,140 ms. The left rows travel only once.
- With small counts, a semi join became adaptive, and ran its first 1,024 look-ups one by one. Unbatched look-ups now start with 8.
- `subquery_batching` assumed that `AddApply()` ends with the Apply, and crashed on the projection after a prefetch. The random differential test found it.

## Open

Look-ups by a prefix of a composite global index, into a join across groups, or of a range below a volatile filter, take round trips for each row. There are no column
statistics or bushy trees, and DDL plans without counts.
