# Payments and TPC-C against PostgreSQL

## Problem

The target was twice PostgreSQL's highest rate within 50 ms, on one machine. [Both workloads miss it](measurements-one-machine.md#payments-and-tpc-c).

## What bounds them

`payments` is bound by CPU: [a transaction sends about five requests](untuned-workload.md). In one run it took 393 us on the servers and 138 in pgbench, against 674 and 138 for PostgreSQL.
Twice the rate needs 268 us on the servers.

TPC-C takes about as much CPU as on PostgreSQL. In profiles on a busy machine, the kernel had a third, and no function of ours had 4%. At READ COMMITTED, each query that reads
without a lock first takes a snapshot. Counted from the plans, a new order has about 10 sequential round trips, and a delivery about 70.

Single runs of 2 s on 48 warehouses, before the changes below, in transactions/s (new order p99 in ms). The benchmark uses READ COMMITTED, which is also PostgreSQL's default.

| Clients | Snapshot isolation | READ COMMITTED |
|---|---|---|
| 96 | 5,821 (51) | 6,730 (34) |
| 256 | 6,830 (209) | 8,163 (96) |

## Changes

The effect of the first three on throughput was not measured.

| Change | Gain |
|---|---|
| `ORDER BY` with `LIMIT` takes a longer index prefix that has the same order | An order's status reads one order, instead of the district's orders back to the customer's latest |
| A modification looks up replicated tables in the request that writes | The stock update takes one round trip instead of three, while the district is locked |
| A function's statements overlap across assignments | One round trip for each such assignment |
| [They overlap across a test that rarely fails](stored-functions.md#a-guard-after-the-last-request) | 8 times on four contended accounts; little from 1% of failures on |

A transfer of two updates and two insertions, with 256 pgbench clients, one coordinator and 200,000 accounts, ran at 32,136, 33,058 and 34,839/s as one function,
and at 29,608, 33,432 and 34,195/s as a pipeline. The machine was not saturated, and no change above applies to that function.

## Fewer snapshots, and more groups

One series at 0e6fe2ae, with an outdated optimization profile. The host withheld 0 to 6 of the 32 cores in the runs that sampled it. [The manual](measurements-one-machine.md#payments-and-tpc-c) has the searches.

**[Fewer snapshots](validated-reads.md) showed no gain in throughput.** With 128 clients, a TPC-C transaction takes 1.9 of them. On 12 groups, in alternation, until the series ran into its time limit:

| | Closed loop, transactions/s | Server us per transaction | Within 50 ms |
|---|---|---|---|
| With the changes | 7,057; 5,217 | 2,474; 3,152 | 5,293; 3,912 |
| The same source without them | 6,503; 6,543 | 2,786; 2,652 | At least 5,528; 5,562 |

The guess was that the four primaries' loops bound both workloads. Two closed loops of 3 s each, not in alternation:

| | Transactions/s | Cores of the primaries' loops | Idle cores | Withheld cores |
|---|---|---|---|---|
| TPC-C, 4 groups | 6,288; 6,150 | 2.9; 2.8 | 19; 17 | Under 0.3 |
| `payments`, 4 groups, 400 and 800 clients | 24,624; 21,888 | 3.2; 2.6 | 10; 13 | 5.9; 3.4 |
| `payments`, 8 groups | 36,086; 33,486 | 5.4; 4.6 | 7; 9 | At most 0.3 |

For TPC-C the guess was wrong, since 12 groups were no faster. Row locks are the likely bound: with 4 groups a commit took 6 ms, and a payment, which updates one of 24 warehouses, had a median of 17 ms,
against 12 for the longer new order and 3 for the reads. For `payments`, the withheld cores hide any effect. Why its open loop fell behind on 8 groups, with a p99 of up to 1.1 s, was not traced.

In profiles on a busy machine, the largest function of ours in a primary's loop was the search for a cache page, with 5 to 6%, and the overlay's tree had about as much. None had 2% of a coordinator.

## Not built

| Design | What it would save |
|---|---|
| Run a function on the data node if all its statements have one distribution value | All but one round trip to the group, for about nine in ten TPC-C transactions |
| Let a function's reads, and its writes after a read at READ COMMITTED, start early | About three round trips of a new order |
| Validate an unlocked read by its columns, instead of repeating the transaction | At snapshot isolation, the second attempt of an order or a payment that has waited for a row |
| Write to the row's group by a [guessed global index entry](payment-round-trips.md) | Two requests of a payment, if the cache has its wallets |

## What went wrong

- After 85 s, PostgreSQL had not loaded 48 warehouses, which took Snapshard 33 s. So each system now loads once for all rounds.
  The idle system's vacuum or compactions can overlap the other's runs. Whether that caused PostgreSQL's slow searches was not traced.
- Two open-loop runs of `payments` committed more than the offered rate, with a p99 near 170 ms, so they began with a backlog. pgbench prepares statements synchronously,
  and a warm-up of 2 s may be too short for 400 clients.
