# Redistributing rows between data nodes

A design. Nothing of it is built, and its gains are estimates.

## Problem

A join on other columns than the distribution keys, and a `GROUP BY`, `DISTINCT` or window without them, ends on one coordinator thread. In
[row-counts.md](row-counts.md) these are the reports that lose to parallel PostgreSQL. That thread decodes, hashes and aggregates every row, so more
groups cannot help. With G groups working on 1/G of the keys each, the bound is the scan, plus one encoding and decoding of each moved row.

## Options

| Option | Assessment |
|---|---|
| More coordinator threads | No protocol change, but one machine's cores and network card bound it, and they are those of the payments |
| Each group reads all others, filtered by its share of the hash | Stateless, but G scans of each table |
| The coordinator relays partitioned chunks without decoding them | Reuses links, TLS, snapshots and cancellation. Twice the traffic, through one card: 20 million rows of 30 bytes take 0.5 s at 10 Gbit/s |
| Producers push to consumers, as in Postgres-XL | Lowest latency. Bounded queues can deadlock under a merge or a hash build, and a failover loses consumed rows |
| **Producers partition into a spill file, and consumers pull** | No cyclic wait, and a partition can be read again. One more copy, and no row before the stage ends |

We choose the last. Its first transport is the relay, and direct links replace it when a measurement shows the card as the limit.

## Plan

`Exchange{keys}` ends a stage, and `ExchangeScan` starts the next. Partition p holds the rows whose key the bucket map assigns to group p, so the result has
the key among its `distribution_columns`, and every existing rule for co-located joins, aggregates and windows applies unchanged.

| Case | What moves |
|---|---|
| One side is distributed by the join key | The other side |
| Neither is | Both, by one key. Their types must hash equally, as for a route |
| One side times G is smaller than the other | That side, to all groups. It then obeys the rule of a replicated side |
| `GROUP BY`, `DISTINCT` with many groups | Partial states, by a key |
| Ordered aggregate, window | Rows, by a grouping or partition key. Without one it stays on the coordinator |

The groups of an aggregate are unknown when planning. So each producer reports its partition sizes, and if the total is below about 1 MiB the coordinator
reads them and runs the next stage itself. Rows with a NULL join key stay where they are. A key with over 1/G of the probe rows bounds the speed-up; spreading
it needs a copy of its build rows on every group, and comes last. A subplan with locks, writes, a volatile or session function, or under a `LIMIT` that can
stop it early, is never below an `Exchange`.

## Invariants

1. **A partition is a function of the fragment, its arguments and the snapshot,** in content and order. Consumers read producers in group order. The resending
   of reads already requires this, and `skipped_row_count` then works for a later stage too.
2. **A partition is named by the transaction, command, repetition, exchange and producer.** A READ COMMITTED repetition never reads an earlier one.
3. **A missing partition is an error, never an empty input.** After a failover, the coordinator runs that producer again, and first its own inputs if they are gone.
4. **Stages form a tree, and a stage waits only for finished ones,** so no scan thread waits for another.
5. **Partitions count toward `query_memory_mb` and `spill_limit_mb`,** and end with their statement or the coordinator's link. A consumer has at most one 256 KiB
   chunk in flight from each of four producers.
6. **All of it runs on the low-priority scan threads,** and on links other than those of replication, so that reports leave the transfer p99 alone.

## Order of work

1. Broadcast of small sides as arguments, with `ExecutablePlan::fallback` when they are too large. It needs no protocol, and moves star joins to the groups.
2. `Exchange` through the relay, in `MemoryCluster` with `restarts_reads`, then in the simulator with a failover in each stage and mutations of rules 2 and 3.
3. Aggregates, `DISTINCT` and windows; then joins.
4. Direct links, several partitions for each group's scan threads, and frequent keys.

Each step is judged by `benchmarks/finance_reports.py` at 20 million entries, and by `benchmarks/interference.py`.
