# Parallel queries and the redistribution of rows

## Problem

A join on other columns than the distribution keys, and a `GROUP BY`, `DISTINCT` or window without them, ended on one coordinator thread, and a fragment
used one core of its group. In [row-counts.md](row-counts.md), seven of ten reports lost to parallel PostgreSQL.

## Where the partitions live

Only the last option was built. The others are assessments.

| Option | Assessment |
|---|---|
| More coordinator threads | One machine's cores bound it, and they are those of the payments |
| Each group reads all others, filtered by its share of the hash | Stateless, but G scans of each table |
| Producers push to consumers, as in Postgres-XL | Lowest latency. Bounded queues can deadlock under a merge or a hash build, and a failover loses consumed rows |
| Producers keep partitions in spill files, and consumers pull | The first design. It needs names and lifetimes for partitions, and a failover repeats whole stages, recursively |
| **The coordinator keeps them, not decoded, and sends them as the arguments of small tasks** | A task is an ordinary read, so snapshots, cancellation and resending needed no change. Every moved byte passes one thread and one network card twice |

1,024 partitions are combined at run time into tasks of 512 KiB. So hash tables fit a core's cache, no size has to be known when planning, any group can
run any task, and a frequent key on the probe side of a join is divided among tasks.

## Planning

The finished serial tree is converted, and stays in the plan as the alternative. Placing exchanges while building the tree would have needed a second
planning of each subtree for that. The alternative replaces every rule for rare sizes: a large broadcast, a large window partition, or a filter that leaves few
rows to look up. Its price is that the stages so far are wasted.

A group's scan is divided at keys that the row cache's pages or RocksDB's size estimates supply. A merge join, window or sorted aggregate on the first key
column keeps its plan, with bounds that are whole values of that column. One value is never divided, so the busiest account bounds such a stage.

## Results

Milliseconds for 4 million entries and 4 groups, on 4 cores of a machine with a load average of 50 to 90. One binary, with `min_parallel_table_rows` at 0 (one run)
and at its default (three runs, not alternated). The parts of the change were not measured separately, but on these cores dividing a scan gains
nothing, so this is the gain of the exchange.

| Report | Serial | Parallel |
|---|---:|---:|
| Reconciliation through a global unique key | 2,932 | 465-741 |
| Dormant accounts | 257 | 107-197 |
| Entries against payments | 3,955 | 671-959 |
| Revenue by country and category | 1,922 | 623-1,214 |
| Unbalanced payments | 4,219 | 886-1,265 |
| Percentiles by currency | 1,955 | 511-730 |
| Monthly active accounts | 862 | 279-291 |
| Turnover rollup | 110 | 91-115 |
| Trial balance | 289 | 179-307 |
| Lowest running balance | 267 | 246-319 |

The scan threads have 90% of the profile, and no function over 6%. All event loops together have 9%, which bounds the speed-up on many cores.

In the first run after a restart, with empty caches on that saturated machine, the first and the third report took 18 and 11 s. The cause was not isolated. Work that
ran on the coordinator at normal priority now runs at nice 19, so a host without idle time slows it more than before.

## Against PostgreSQL

20 million entries on an otherwise idle 32-core machine, 4 groups, at 450bdde3, alternating with PostgreSQL 15, whose tables were unlogged. All compared results were equal.
Each cell has the median and the range in milliseconds: four runs of ours, and three of PostgreSQL with the better of 32 workers and its own choice.
Its two slowest reports ran once, with 32 workers.

| Report | Snapshard | PostgreSQL | Speed-up | PostgreSQL's own choice, first run |
|---|---:|---:|---:|---:|
| Reconciliation through a global unique key | 972 (892-1,163) | 893 (881-975) | 0.9 | 2,188 |
| Dormant accounts | 190 (185-221) | 358 (351-376) | 1.9 | 705 |
| Entries against payments | 1,251 (1,162-1,445) | 3,009 (2,998-3,058) | 2.4 | 3,361 |
| Revenue by country and category | 1,200 (1,147-1,244) | 2,450 (2,274-2,504) | 2.0 | 4,024 |
| Unbalanced payments | 1,501 (1,373-1,864) | 19,666 | 13 | |
| Percentiles by currency | 1,065 (1,032-1,138) | 3,754 (3,711-3,870) | 3.5 | 7,570 |
| Monthly active accounts | 374 (340-392) | 4,872 (4,260-4,894) | 13 | 4,894 |
| Turnover rollup | 95 (92-101) | 2,874 (2,819-2,968) | 30 | 2,874 |
| Trial balance | 360 (327-375) | 693 (628-821) | 1.9 | 2,456 |
| Lowest running balance | 534 (501-575) | 41,711 | 78 | |

The median is 3.0, and one report is still 9% slower. The reports that move every row gain only 1.4 to 2.9 times per row from 8 times the cores. We suspect the
coordinator's thread, which also waits for each write of a spill, but took no profile at this size. The reconciliation moves 10 million payments, of which a quarter
match; a Bloom filter of the smaller side's keys would drop the others before the exchange.

With 4 million entries on 4 shared cores, `benchmarks/finance_reports.py` found no report slower, and a median speed-up of 2.1.

## Beside transfers

`benchmarks/interference.py --accounts 4000000 --rate 10000` on an idle 32-core machine, twice. The transfer p99 was 10.4 and 18.2 ms without a report,
15.6 and 14.2 ms beside `report-totals`, and 20.7 and 17.2 ms beside `report-join`. The baseline varies more than the 20% that a report may add, so this
does not show that the target is met, and the first run misses it. `TaskThrottle` was active; its own gain and the serial plans were not measured.

## Open

- Direct links between data nodes, once the coordinator's thread or card is the limit.
- A task's input is one message, so an exchange above about 8 GiB, or one group above 8 MiB, falls back to the serial plan. Tasks need streamed input.
- Scans with a key condition are not divided, and count as one row. `INSERT ... SELECT`, `UPDATE ... FROM` and DDL stay serial.
- `TaskThrottle` counts writes, not idle cores: a read-only load does not engage it, and a light write load does.
