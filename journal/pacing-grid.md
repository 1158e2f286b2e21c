# Turns and log batches on a time grid

[The last section](#the-grid-uses-only-spare-latency) changes the turn period and the rule for when the grid applies.

## Problem

Below saturation, a transaction cost 1,000 to 1,400 us of CPU time, against 268 us on saturated hosts. It caused 21 to 23 wake-ups, and a log batch held one or two entries.
On these virtual machines a wake-up costs about 30 us, much of it in the waker: the coordinator's relay was 96% busy although it hardly slept.

## Method

An eighth of the reference layout on loopback addresses: 8 groups on 3 hosts, 3 manager hosts, one coordinator with 8 loops, relays and TLS. 7,500 transactions/s in an open loop, 1,000 connections, and a report each second.
Machine A is an otherwise idle virtual machine with 32 EPYC cores. B is 16 reserved cores of a busy Xeon one. Options were temporary switches, 3 s each, and are not in the history.
The hosts share one clock, which aligns their grids; separate machines do not. The compiler profile was outdated.

## Where the time goes

Machine A, us and wake-ups per commit, medians of three. "After" has the manager's log on the grid too, which was then removed.

| | Before | After |
|---|--:|--:|
| Coordinator's loops | 322, 3.9 | 267, 2.1 |
| Its relay | 126, 0.1 | 91, 0.6 |
| Other relays | 214, 2.0 | 128, 1.8 |
| Data primaries | 193, 3.0 | 142, 2.2 |
| Data standbys | 109, 2.5 | 35, 0.6 |
| Flush threads | 280, 7.7 | 90, 2.5 |
| Managers | 99, 1.4 | 81, 1.0 |
| **Total, with background threads** | 1,363, 20.6 | 854, 10.9 |
| Transfer p50 and p99, ms | 8.6, 13.1 | 14.5, 19.7 |

**The floor** is the saturated cost, 268 us, plus the wake-ups that the periods allow. Each second has 2,000 ticks of 8 loops, about 5 primaries, 2 managers and 4 relays (twice each),
and 133 batches of 8 groups at about 18 wake-ups. That is 65,000, or 8.7 per commit, and 530 us in all. The result is 1.6 times that, because each turn also starts with cold caches.

## Options

Each row is one change, on machine A. The first series started from 1,310 to 1,380 us.

| Option | CPU | Transfer p50 | Verdict |
|---|--:|--:|---|
| Data batches 2 ms apart; on a 2 ms grid | -11%; -12% | +0.2 ms | The grid is kept for its shared packets, but gains little by itself |
| Data batches on a grid of 3 ms; of 5 ms, with the manager's of 2.5 ms | -20%; -25% | +0.5; +3.3 ms | |
| 7.5 ms in place of 5 | -11% | +0.8 ms | **Kept** |
| The manager's batches on a grid of 1 ms; of 2.5 ms | -5%; +3% | 0; +1.4 ms | Removed. Commits already arrive in bursts |
| Coordinator's turns 0.5 ms apart; on a 0.5 ms grid | -8%; -10% | +3.2; +2.1 ms | **The grid is kept.** Beside the batch grid it gains 5% |
| 0.625 ms in place of 0.5 | -8% (B: -4%) | +1 ms (B: +2) | Dropped |
| Relays' turns 0.2 ms apart | -15% | +2.3 ms | Beside both grids, 0.15 ms on either side gains 2 to 8% for 1 to 2 ms. Dropped |
| Relays and members on the grid, each at its own phase | Not better than their plain interval | | Dropped |
| Members' turns 0.25 ms apart | -3% | +0.7 ms | Dropped. A standby then sleeps twice for each message |
| Timer slack of 1 us | +3% | -0.7 ms | Dropped |
| 2 loops in place of 8, beside both grids | -16% | +1.5 ms | Not built: sessions cannot move between loops, and a pool connects before its load is known |
| 8 loops pinned to 2 CPUs, as a stand-in for sharing a thread | -4% | +2.5 ms | Dropped |

My wrong guess was that every stage needs a phase on the grid. Once the source is periodic, the later stages get bursts and batch them without waiting.

**Flushing from the loop was not built.** A blocking flush [silences heartbeats](replication-hot-path.md), and Linux AIO can block too: in `fs/ext4/file.c`, `ext4_dio_write_checks()` calls `file_modified()`
whatever `IOCB_NOWAIT` says, which can wait for the journal, and an extending write is always synchronous. Its apparent gain also omits the kernel worker that flushes the disk's cache. Flush threads are now a tenth of the total.

**Cheaper bytes were not built.** A saturated coordinator spends 35% in the kernel and 14% in OpenSSL, and no function of ours has 2%. Its hottest ones are those that first touch a session, which suggests cache misses.

## When the grid applies

A rule by rate alone would slow every closed loop, as [an earlier one did](system-calls.md). The coordinator therefore measures each client's think time, which bounds what a delay can cost that client.
A pool that always reuses its last connection looks like a closed loop, and gains nothing. `BatchPacer` and `WritePacer` remain separate: they react to one log's queue and one path's round trip, and their removal was not measured.

## Result

0.5.0 against b4ab86d7, which has batch grids of 5 and 2.5 ms in every layout, in alternation on machine A:

| | 0.5.0 | b4ab86d7 |
|---|---|---|
| us per commit | 1,428, 1,418, 1,365, 1,370, 1,392, 1,389 | 1,038, 1,039, 918, 928, 937, 936 |
| Transfer p50; p99, ms | 7.9 to 8.8; 14.8 to 18.4 | 12.2 to 13.4; 17.4 to 18.4 |
| With 2 ms round trips: us; p50, ms | 1,418, 1,332, 1,389; 26.9 | 937, 917, 915; 31.0 |
| One host with 2 ms round trips and hot accounts: read p50, ms | 10.5, 9.6, 10.6 | 10.2, 10.1, 10.1 |
| Its transfer p99 at READ COMMITTED, ms | 72, 64, 123 | 209, 64, 64 |
| One host: one client's transfer p50, ms | 1.70, 1.50, 1.47 | 1.50, 1.55, 1.50 |
| 64 clients, thousand/s | 15.9, 16.9, 16.5 | 16.4, 16.5, 16.6 |
| 1,000 clients, thousand/s | 78.9, 90.3, 86.5 | 79.1, 81.0, 83.1 |
| Zipf 0.99, thousand/s | 3.3, 3.9, 3.6 | 3.4, 3.4, 3.5 |
| 50,000/s on 4,000 connections: p99, ms | 25, 18, 21 | 27, 38, 27 |

The last row is why groups on one host left the batch grid afterwards. The two rows above it have medians 4 to 5% lower, within 0.5.0's range; the grid should be off there, and the cause was not examined.
On four hosts of 2 cores each (B, 3 groups, 4,000/s), b4ab86d7 took 687, 760 and 716 us against 1,068, 1,068 and 1,057, with a p99 of 99, 35 and 28 ms against 21, 29 and 18.

The final rules ran only on B: **774, 722 and 776 us against 1,067, 1,074 and 1,068**, with a p50 of 11.8 against 7.4 ms, and a p99 of 17 to 20 against 21 to 22 ms.

## What stands in the way

Switches and wake-ups are still a third of the samples, and each further saving costs latency. Fewer active loops are the largest remaining gain, and need sessions that can move.
The grid does nothing at saturation, so the highest sustained rate needs less work per request.

## The grid uses only spare latency

The rules above had three faults. They missed the target of 0.65 times the CPU time of 0.5.0. They delayed a batch job that sent less than an eighth of a loop's requests, and every client of the other loops.
And they added latency where there was none to spare: 4 ms to a transfer of 27 ms over delayed links, although the main figure is a rate within 50 ms.

The [suspected rise of the median by 34 to 47%](full-size-0.6.md) was not confirmed. With both releases on the same separate machines at the same time, and so with equal steal, the transfer p50 was 103 against 104 ms, and 72 against 74 ms.
But the grid saved only 3% of the CPU time there.

### Each rule by itself

Machine A, medians of two seconds of one run with temporary switches:

| Turn grid | Batch grid | us per commit | Transfer p50, ms | p99, ms |
|---|---|--:|--:|--:|
| None | None | 1,239 | 7.7 | 16.7 |
| 0.5 ms | None | 1,185 | 9.7 | 14.8 |
| None | 7.5 ms | 910 | 11.0 | 16.6 |
| 0.5 ms | 5 ms | 862 | 11.3 | 15.0 |
| 0.5 ms | 7.5 ms | 774 | 12.7 | 17.1 |
| **0.75 ms** | **7.5 ms** | 656 | 14.1 | 18.7 |
| 1 ms | 7.5 ms | 598 | 16.5 | 21.2 |

The same series with delayed links and with 2 loops lost a quarter of the cores to other tenants, and is not usable. In it, no grid was no faster than the grid.

**Sessions still cannot move between loops.** A period of 0.75 ms saves 15% for 1.4 ms, and 2 loops in place of 8 saved 16% for 1.5 ms. Both make fewer, larger turns.
A move would have to preserve the order of a connection's transaction IDs and notifications, its process ID, its sequence values and the result types of its prepared statements. The two gains were not measured together.

### The veto

A loop now [vetoes the grid](../src/runtime/README.md#pacing) when one client sends requests without a pause, or when transactions take over 25 ms. The veto travels like the request, and overrides it in the data groups.

| Alternative | Why not |
|---|---|
| Mark a batch job's commits as urgent | It would also make the members busy-poll, and does nothing for slow transactions |
| Take a transaction's start from the client's last pause | A pool that reuses a connection soon would chain two transactions into a slow one. The session reports the end instead |
| A shorter batch grid for slow transactions | A third state, for a part of the 3% on separate machines |

One run each on machine A, with the committed compiler profile. The figures of 0.5.0 and of the earlier rules are those above, so they did not alternate with these.

| | 0.5.0 | Earlier rules | With the veto |
|---|---|---|---|
| us per commit | 1,365 to 1,428 | 918 to 1,039 | 828 |
| Transfer p50; p99, ms | 7.9 to 8.8; 14.8 to 18.4 | 12.2 to 13.4; 17.4 to 18.4 | 15.0; 20.0 |
| With 2 ms round trips: us; p50, ms | 1,332 to 1,418; 26.9 | 915 to 937; 31.0 | 1,355; 27.1 |

A batch job is one client in a closed loop, beside 400 connections that send 3,000 transactions/s. This ran on 8 reserved cores of B, with 3 groups, 2 loops and the data in memory, twice in a row for each build:

| | 0.5.0 | Earlier rules | With the veto |
|---|---|---|---|
| The job's transactions/s | 310, 282 | 144, 148 | 380, 310 |
| Its transfer p50, ms | 4.7, 5.5 | 11.9, 12.3 | 4.3, 5.1 |
| Without the job: us per commit | 865, 938 | 563, 581 | 693, 597 |
| Without the job: transfer p50; p99, ms | 5.1, 4.7; 13, 11 | 13.2, 13.2; 28, 30 | 13.2, 15.7; 20, 25 |

So where transactions are fast, the grid still adds 8 to 11 ms to a transfer, and the longer period showed no gain in this small layout.

**The veto's price** is the row with 2 ms round trips: with slow transactions, or beside one batch job, the whole cluster uses as much CPU time as 0.5.0. That includes interactive clients on the reference layout.
On 12 cores of an overloaded machine, with medians of 29 to 79 ms, the new rules took 471, 507 and 500 us against 393, 446 and 436 us of 0.5.0, at a p50 of 42, 29 and 38 against 79, 40 and 48 ms.

`BatchPacer`, `WritePacer` and `SerialClientDetector` are still separate from `PacingPolicy`. [Removing `BatchPacer`](roofline.md#options) raised the p99 by a fifth. The removal of the other two was not measured.
