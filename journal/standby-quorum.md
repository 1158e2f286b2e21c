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

## First decision

The default was 0, for the transfer p99. The switch stays, because an operator who fears two disks failing together can want three copies of nearly every commit.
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

## Both standbys by default, off the critical path

The requirement was two synchronous standbys, and the default of 0 had weakened it for speed. The wait above also sat in the wrong place: before the vote, with the row
locks held, and again in the manager's log. Now a group votes at two copies, the manager waits for one standby, and only the client's acknowledgement waits (27b6d47).

A vote carries a log index, and the primary sends one notice per link and turn with the index that both standbys have. A vote whose third copy already exists needs none.

| Hazard | Rule |
|---|---|
| The primary fails between the decision and the notice. An error would make the client pay twice | The decision is sent first. A closed link ends the wait at once, a silent one after 200 ms more, and both in success |
| A slow standby catches up whenever the group is idle, rejoins, and delays the next commit | The exclusion doubles from 50 ms to 10 s. It is reset by 500 timely flushes and not by time, which an idle group has plenty of |
| A standby in backoff could not take over | Handovers use a separate limit of 100 ms |

The first test of the backoff saw 2 delayed commits of 100 where it expected at least 5: with commits 0.5 s apart, the group's own decision and cleanup entries apparently
triggered the exclusions. With 1.5 s it fails without the backoff, as it should.

Pipelined transfers on 2 groups, p50 / p99 in ms, three alternating rounds of 6 s. Every link had `delayed_loopback --delay 0.4 --jitter 0.4` and every flush 1 to 2 ms.
The machine's load average was 50 to 80 on 32 cores, so only large differences and the counts mean much.

| | One client | 1,000/s | 1,000/s, one standby flushes in 10 to 20 ms |
|---|---|---|---|
| Wait before the vote (f82de28), 0 | 10.8/16, 11.0/18, 10.6/18 | 16.6/31, 14.3/25, 12.7/18 | 18/35, 20/38, 18/45 |
| The same, 20 | 12.0/20, 12.0/19, 11.6/18 | 20.5/70, 18.7/56, 13.7/20 | 34/77, 35/66, 38/80 |
| Wait before the acknowledgement, 0 | 11.8/16, 10.8/17, 11.3/18 | 14.7/25, 38.9/80, 16.9/28 | 17/86, 26/46, 23/68 |
| **The same, 20** | 11.5/31, 10.9/17, 11.6/17 | 15.2/37, 23.0/117, 14.2/24 | 23/40, 24/47, 23/50 |
| Its waits after the decision, per 100 commits | 0.7, 0.6, 0.6 | 1.1, 2.9, 0.6 | 1.3, 0.7, 1.0 |

The old wait cost one client 1 ms, and doubled the median beside a slow standby. In the new one, the notice precedes the decision for about 99 of 100 commits. It adds
about 1.5 packets to one client's commit of 21. The two binaries also differ in their link layer, so compare each only with itself.
