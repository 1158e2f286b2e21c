# Waiting for both standbys, or for the first

A commit waited for both standbys, and left one out after 10 ms. Safety never rested on the third copy, since any commit may be the one that leaves a standby out.
So the wait buys a third copy of most commits, and costs the slower of two round trips and flushes, in two logs per transaction.

Both designs are on main, selected by `second_standby_wait_ms` (0dbeba1). The runs alternated, on 11 reserved cores of a shared machine, with
[emulated round trips and flushes](replication-latency.md) and with pipelining. The slow standby takes 10 to 20 ms per flush (`SLOW_FLUSH_PATH=-2/log`).

## One log

`replication_benchmark --groups 4 --rate 800 --seconds 3 --second-standby-wait N`, in ms:

| Wait | Jitter: p50 | p99 | Jitter and a slow standby: p50 | p99 |
|---|---|---|---|---|
| **0** | 6.7, 5.0, 4.9 | 12.3, 7.4, 7.0 | 6.2, 5.4, 5.4 | 23, 23, 24 |
| 2 | 5.7, 5.7, 5.6 | 8.3, 10.0, 8.0 | 5.7, 5.4, 5.3 | 26, 23, 24 |
| 10 | 5.9, 5.8, 5.8 | 13.9, 13.9, 12.6 | 5.6, 5.4, 5.4 | 29, 28, 29 |
| 50 | 6.0, 5.8, 5.8 | 27, 27, 27 | 27, 26, 26 | 45, 46, 44 |

The timeout is simply the part of the network's tail that a commit accepts. The guess was that a slow standby would hurt most at 10 ms, by rejoining and being left out
again. It does not: it stays out, and the group runs on one standby with that one's tail, as it does at 0. A timeout above the standby's delay is the bad case.

## A whole cluster

The wallet at 2,000/s on 2 groups, with `delayed_loopback --delay 0.4 --jitter 0.4 --stall-probability 0.01` between all processes. Transfers, in ms:

| | Jitter: p50 | p99 | Jitter and a slow standby: p50 | p99 |
|---|---|---|---|---|
| Wait 10, no pipelining (before) | 44.0, 44.5, 47.6 | 73, 76, 87 | | |
| Wait 10 | 42.0, 43.5, 43.0 | 83, 75, 82 | 35.3, 38.9, 33.3 | 78, 77, 72 |
| **Wait 0** | 41.0, 39.9, 41.5 | 67, 67, 73 | 35.3, 34.8, 50.7 | 68, 74, 90 |

The runs with a slow standby used a later commit with fewer round trips per transfer, so compare only within a column. They show no clear difference.

## Decision

The default is 0, for the transfer p99. The switch stays, because an operator who fears two disks failing together can want three copies of nearly every commit.
A wait of 2 ms gives that for about 0.7 ms per log here. `replication_synchronous_standbys` now counts the standbys that are at most 100 ms behind.

## Deferring the second standby (rejected)

If only one standby is awaited, the other can receive five batches at once (5 to 40 ms), which saves a quarter of the flushes and wake-ups. If the leading standby stalls, the
next such append commits its entries, and the two exchange roles. It applied only below the round trip for pipelining. The alternative is 5896389, and e58b88b removes it.
On loopback and the real disk:

| | Both at once | Second deferred |
|---|---|---|
| 5 logs at 5,000 entries/s: cores | 3.73, 3.53, 3.81 | 3.02, 3.05, 3.20 |
| Their p50, ms | 1.09, 1.69, 1.02 | 1.31, 1.50, 1.12 |
| 65 logs at 800 entries/s: p50, ms | 10.4, 10.0, 10.3 | 8.1, 7.7, 8.4 |
| The wallet on 64 groups, 1,024 connections: tps | 12,209, 11,317, 11,737 | 11,308, 12,051, 12,163 |
| Its server CPU per transaction, us | 658, 725, 676 | 670, 652, 650 |

The log alone gains 15 to 20%, and the cluster nothing that three runs can show: on 11 cores it is bound by CPU, most of it outside the log. On 32 cores, where the disk may be the bound, it was not run.
That is too little for a third copy that lags on purpose, and for a stall of up to 40 ms whenever the leading standby stalls.
