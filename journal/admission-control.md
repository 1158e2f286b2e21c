# Admission control

## Problem

Closed-loop load A with 2 groups, 2 coordinators of one loop each and a million accounts. From 2,048 to
12,000 connections, throughput held but the share of transfers that met a conflict went from 4% to 20%,
and their p99 from 0.5 to 9 s. Every statement waits behind all other sessions, so a lock is held for a
second, and the 1,000 hot accounts are asked for more commits than they can then give.

The queue has to be in front of the transaction, where it holds nothing. A limit on open transactions
cannot be used, because load B keeps 20,000 open on purpose. A limit that adapts to latency was not built:
it would throttle a cluster whose network is merely slow.

## Attempts

Other jobs kept the load average at 55-90 on the 18 cores, and the client shared them. Throughput varied
by 40% between equal runs, so only the conflict rate and the p99 can be read. Each row has three runs of
8 s at 12,000 connections, alternated with runs of the version without admission control.

| Version | Transfers with a conflict | Transfer p99 | tps | tps of the alternate runs |
|---|---|---|---|---|
| None (nine runs) | 18.8-21.4% | 8.9-11.1 s | 10,300-15,900 | |
| At most 1,024 running statements | 16.4, 12.7, 17.9% | 8.8, 6.2, 9.3 s | 11,045, 14,720, 11,771 | 10,291, 12,426, 13,046 |
| Also at most 32 begins per turn | 10.3, 5.5, 12.4% | 4.3, 2.5, 6.5 s | 16,096, 14,892, 13,566 | 15,890, 14,228, 14,291 |
| The same with 64 (kept) | 10.2, 11.0, 17.0% | 4.3, 4.8, 8.8 s | 15,282, 13,421, 11,547 | 15,427, 11,138, 14,648 |

Wrong guess: that counting running statements is enough. When the loop itself is the bottleneck, open
transactions wait in unread sockets, where nothing counts them, and each long turn admits another 1,024.
Limiting the begins per turn bounds them to that number times a transaction's lifetime in turns. With it,
`pg_stat_activity` showed about 5,400 sessions queued and 400-500 open per coordinator, except in one
early sample, which had 1,700 and 2,600 open.

With 32, throughput at 2,048 connections was lower in all three pairs (by 13, 8 and 21%), probably from
smaller batches. With 64 the pairs were +7, -20 and 0%. So 64 stays, although 32 cut conflicts more.

A statement stops counting after 100 ms, so that sessions blocked on a lock or a failed group slow new
transactions to no fewer than 10,000 a second per coordinator.

## Overload, measured

### Admissions per turn

On an otherwise idle machine with 32 cores: 4 groups, 2 coordinators, 4 million accounts, closed loop, 3 s after 2 s of warm-up. The runs alternated. With a backlog, an
open loop keeps every connection busy, so it is a closed loop with that many connections.

| Per turn | Clients | tps, 1,000 connections | 3,000 | 12,000 | 12,000 against the best | Conflicts at 12,000 |
|---|---|---|---|---|---|---|
| 64 | Interactive | 96,669, 98,522, 94,697 | 108,954, 120,950, 108,374 | 93,044, 104,737, 96,720 | 85, 87, 89% | 2.8% |
| 16 | Interactive | 94,841, 84,975, 109,058 | 111,046, 95,309, 111,926 | 109,968, 93,518, 106,336 | 99, 98, 95% | 1.9% |
| 64 | Pipelined | 125,589, 124,224, 125,421 | 145,695, 124,167, 142,525 | 129,068, 145,241, 132,033 | 89, 100, 93% | |
| 16 | Pipelined | 132,922, 112,665, 136,084 | 147,061, 142,248, 150,014 | 149,436, 120,373, 151,893 | 100, 85, 100% | |

The host withheld the most CPU from the second run of each row. 16 is kept for small clusters (6df5c6e), which reverses the choice above, made on a far noisier machine. The limit
rises with the number of groups to 64, so that a turn still has several messages for each link. That part is reasoning: 16 was not run with 64 groups. With 256 per turn, on a shared
machine, conflicts at 8,000 connections were 5.0%, against 1.1% with 64 and 0.3% with 16.

The limit of 1,024 running statements stays. With 256 there was no difference beyond the noise, and it would throttle a cluster with slow round trips.

### Open loop on an idle machine

cc41504, the same 32 cores and cluster, two sweeps of each kind of client. Every check passed, and nothing failed. [The rows](figures/latency-one-machine.csv) are
[plotted](figures/latency-one-machine.svg). The peak is the best rate of a sweep. Each run measured only 3 s.

```sh
benchmarks/sweep_load.py --rates 30000 60000 100000 160000 360000 720000 --connections 6000 --threads 8 --warmup 1 --duration 3 --rounds 2
```

| Clients | Peak tps | Goodput at 360,000/s | At 720,000/s |
|---|---|---|---|
| Interactive | 115,645, 125,151 | 97, 95% | 100, 93% |
| Pipelined | 166,078, 169,586 | 100, 100% | 92, 94% |

The coordinators together had 110 to 144 MiB at any rate, and the other nodes 0.8 to 1.3 GiB. Load B is not throttled: 60,000/s on 30,000 connections gave 59,600 tps with 22,527
in flight and nothing unsent. Its transfer p99 beyond the pause was 182 ms.

### Open loop on a shared machine

2 groups, 2 coordinators of one loop, 11 reserved cores, e752f57 with 16 per turn. The peak is a closed loop of 1,000 or 1,500 connections. Multiples of it were then offered through
6,000 connections, for 2 or 3 s. [Hot rows](hot-rows.md) describes the delay.

| Round trip | Clients | Peak tps | Goodput at twice the peak | At four times |
|---|---|---|---|---|
| Loopback | Interactive | 27,403, 27,206, 29,028 | 88, 93, 83% | 86, 102, 83% |
| Loopback | Pipelined | 51,264, 45,206, 46,353 | 78, 71, 84% | 77, 93, 89% |
| 2.6 ms, 130 hot accounts | Interactive | 21,556 | 99% | 100% |
| 2.6 ms, 130 hot accounts | Pipelined | 40,149 | 89% | 90% |

**On loopback this misses 90%.** Goodput depends on the number of connections and not on the offered rate, and conflicts stay at 0.6%. One saturated loop serves 3,000 sessions there,
and `perf` shows the same flat profile with a larger share in the first functions that touch a session. The likely cause is cache misses, on a cache that was shared with compilers; no counter
confirmed it. Admission control cannot help with that. Nothing failed, and the two coordinators' peak memory stayed between 109 and 127 MiB at any rate: the backlog is the client's, and a
queued session costs only its buffers.

After a burst of 40,000 transactions within a second, on top of 11,000/s with the delay, the transfer p99 rose from 0.19 to 1.6 s, and was back five seconds after the burst began.

Wrong guess: that the collapse on separate machines needed a limit that adapts to latency. It came from the retries on [hot rows](hot-rows.md), and went away with them.
