# Placement and scale on separate machines

## Questions

One machine has neither steal that differs between hosts, nor a network, nor the cores for 256 groups.

1. On the [reference layout](../docs/performance.md#separate-machines): does [the new placement](settled-placement.md) settle under real steal? What are the pipelined peak, load B, and the slowest transaction when a zone falls silent?
   Is the interactive median higher than that of 0.5.0 once the primaries stay?
2. On about 1,000 machines, in an open loop: is 400/s for each core sustained at a p99 of 500 ms, through the loss of the manager primary and a tenth of the data machines?
   What does a commit cost at 256 groups against 64, and why are the last machines last?

The results of the run for those questions were lost, except for what [the placement's entry](settled-placement.md#what-the-model-missed) quotes.

## Questions of the repetition

The targets are defined on the reference layout, so no smaller cluster answers them. Ratios come from runs that alternate with 0.5.0.

1. Which pipelined rate has a transfer p99 within 50 ms? At 60,000/s, is the p99 of interactive clients and of load B at most 0.75 times that of 0.5.0?
2. At READ COMMITTED and 60,000/s, is the p99 at most 0.7 times that of 0.5.0, and at most doubled by 10 fee accounts with a reservable balance? Does TPC-C on 128 warehouses reach 9,300/s?
3. Does the pipelined closed loop reach 400,000/s at a p99 of 200 ms? How many moves of primaries are undone within 5 minutes? Does the slowest transaction take at most 10 s when a zone falls silent?
4. Are the members of a destroyed host replaced with the p99 at most doubled? Do writes resume when a second member restarts a minute after the loss?

## Result

**These machines had no CPU steal** (at most 1%), so both releases were faster than in all earlier runs. 0.5.0 also meets two of the absolute targets here; only the ratios show a gain.
The new build raises the peak and TPC-C. It does not lower the CPU time at 60,000/s, and hardly the latency. Latencies are the transfers', in ms, and a cell lists every run in order.

| Target | 0.5.0 | New | Verdict |
|---|---|---|---|
| Pipelined, 120,000/s at a p99 of 50 | 33, 39, 40 | 36, 39, 40 | Met, by both. At 180,000/s, 0.5.0 had 104 and 53, and the new build 55 and 58 |
| Interactive, 0.75 times the p99 | 94, 105, 113 | 85, 109, 106 | **Missed**: 0.90, 1.04, 0.94 |
| Load B, 0.75 times the p99 | 414, 360, 455 | 164, 762, 397 | **Missed**: 0.40, 2.1, 0.87. The tunnel probably sets these figures |
| READ COMMITTED, declared, 0.7 times the p99 | 79, 93, 90 | 71, 77, 87 | **Missed**: 0.90, 0.83, 0.97 |
| With fees, 60,000/s at twice that p99 at most | Not run | 158, 147, 154 | The rate held. The ratios were 2.2, 1.9 and 1.8, so **one run of three missed** |
| TPC-C, 9,300/s | 13,530, 13,550, 12,750 | 20,100, 27,990, 24,120 | Met, by both. The gain is 1.5, 2.1 and 1.9 times, **not 3** |
| Its new-order p99 | 143, 177, 206 | 1,122, 329, 703 | **Worse.** One run with 512 connections in place of 1,024 had 22,720/s at 108 |
| Pipelined closed loop, 400,000/s | 343,000, 355,600, 310,800 | 465,100, 495,100, 453,100 | Met: 1.36, 1.39 and 1.46 times |
| Its p99 of 200 | 156, 143, 565 | 377, 217, 598 | **Missed, and worse.** With 12,000 connections in place of 24,000: 407,000/s at 223, against 350,300/s at 209 |
| A silent zone: the slowest transaction takes 10 s at most | Not run | 9.2 s, 11.0 s | **One run of two missed** |
| At most 3 moves undone within 5 minutes | 23 of 44 moves, in 21 minutes | 2 of 70, in 27 minutes | Met under this mixed load, but **31 more were undone after 300 to 305 s** |
| A destroyed host is replaced, with the p99 at most doubled | | 82 before, 86 during the copies | Met, in one run. These are medians of each second's p99 |
| Writes resume within 10 s of a second member's restart | | 0.9 s | Met, in one run |

No transaction failed or stayed unsent. `bench merge` passed the answers and the stored data of all 46 wallet runs, and TPC-C's consistency conditions held on both clusters.
After the faults, `cluster verify` checked 188 million rows on 192 replicas, and reported no difference.

## Method

The new build is 66a64607 with a fix of the decoder and a fresh compiler profile. It was the load generator for both releases. Each had its own cluster with 40 million accounts on the same 31 machines (AMD EPYC, 8 cores), and one was under load at a time.
Settings were the defaults, except for `replacement_delay_s = 65`. The wallet ran with TLS and the report repeating, for 15 s after 3 s of warm-up, at 60,000/s unless stated. TPC-C had 128 warehouses and no report.

Each client machine used one coordinator, through 134 connections for each 1,000/s. It had 2,010 with fees, 4,200 in load B, 3,000 in the closed loop, and 2,500 when a zone fell silent. "Declared" is the new build with a reservable balance.
The machines were held for 36 minutes, which is 149 core-hours.

## Where the time goes

**The limit** counts 5 round trips for a pipelined transfer and 12.5 for an interactive one, at the idle median of 2.0 ms for a TCP handshake, and three flushes of 0.5 ms. It omits the fee's statements.
Each row is the run with the median p99, or the later one of two. The stages are the coordinators' means over all writes, with those of the slowest 1% in brackets; they omit the client's round trips. CPU is that of the servers per commit.

| Load | Build | Committed /s | Limit | p50 | p99 | CPU, us | Queue | Snapshot | Row locks | Statements | Prepare | Decision |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Pipelined | 0.5.0 | 60,030 | 12 | 14 | 29 | 895 | 0 | 0 | 0 (5) | 7 (18) | 1 (5) | 5 (5) |
| | New | 60,090 | 12 | 14 | 27 | 909 | 0 | 0 | 0 (5) | 7 (15) | 1 (4) | 5 (6) |
| | 0.5.0 | 119,980 | 12 | 18 | 39 | 520 | 0 | 0 | 0 (12) | 9 (16) | 1 (3) | 6 (6) |
| | New | 119,990 | 12 | 19 | 39 | 527 | 0 | 0 (1) | 0 (13) | 9 (15) | 1 (3) | 6 (7) |
| Pipelined, closed loop | 0.5.0 | 343,010 | 12 | 73 | 156 | 240 | 39 (46) | 0 | 2 (23) | 17 (102) | 2 (23) | 9 (11) |
| | New | 465,100 | 12 | 53 | 377 | 197 | 0 | 0 | 4 (49) | 31 (336) | 3 (58) | 14 (50) |
| Interactive | 0.5.0 | 59,880 | 27 | 39 | 105 | 969 | 0 | 4 (5) | 1 (28) | 10 (16) | 1 (1) | 6 (4) |
| | New | 59,990 | 27 | 37 | 106 | 975 | 0 | 4 (6) | 0 (22) | 9 (19) | 2 (3) | 6 (4) |
| Load B | 0.5.0 | 60,120 | 27 | 42 | 414 | 990 | 0 | 5 (7) | 0 (16) | 10 (25) | 1 (2) | 6 (9) |
| | New | 59,980 | 27 | 45 | 397 | 1,010 | 0 | 5 (5) | 0 (15) | 11 (56) | 1 (3) | 7 (8) |
| READ COMMITTED | 0.5.0 | 59,970 | 27 | 41 | 90 | 966 | 0 | 4 (5) | 0 (26) | 11 (22) | 1 (2) | 6 (6) |
| | Declared | 60,010 | 27 | 39 | 77 | 990 | 0 | 4 (6) | 0 (12) | 10 (22) | 1 (5) | 6 (7) |
| With fees | Declared | 59,980 | 27 | 73 | 154 | 1,034 | 0 | 5 (5) | 1 (24) | 18 (34) | 7 (18) | 8 (10) |
| TPC-C, with the new orders' latency | 0.5.0 | 13,550 | | 32 | 177 | 3,305 | 0 | 6 (52) | 37 (1,658) | 20 (179) | 3 (8) | 5 (5) |
| | New | 24,120 | | 20 | 703 | 2,083 | 0 | 3 (3) | 18 (1,040) | 15 (93) | 1 (2) | 5 (5) |

The mean cores of a machine's 8, in one run of the new build. Computing is the event loops and scans, sending the relays, the tunnel and the kernel's workers, and disk the flush, write-back and compaction threads. Idle includes waiting for the disk.

| Load | Machine | Computing | Sending | Of that, relays | Disk | Idle |
|---|---|--:|--:|--:|--:|--:|
| Interactive, 60,000/s | Coordinator | 1.7 | 2.6 | 0.6 | 0 | 3.9 |
| | Data | 1.9 | 2.4 | 0.7 | 0.9 | 3.0 |
| Pipelined, 495,100/s | Coordinator | 4.6 | 2.0 | 0.3 | 0 | 1.4 |
| | Data | 3.1 | 1.9 | 0.5 | 1.0 | 2.0 |

## Why the last machines were last

- **They were slower, without any steal.** For the same 7,500 transactions/s, the event loops of the fourth and eighth coordinators used about 2 cores, and those of the second 1.0. Their idle round trips were 2.8, 2.2 and 1.2 ms.
  In the declared runs, the clients of the second had a p99 of 40 to 46 ms, and those of the fourth 79 to 117.
- **In load B, the tunnel used 0.98 to 0.99 cores on the fourth coordinator**, which suggests that it is saturated. That machine retransmitted up to 238 segments/s.
  Its clients had a p99 of 258 to 1,114 ms, although the coordinators' slowest 1% took about 90. Those of the second had 36 to 41 ms, with either release.
- **At the peak, single seconds set the p99.** They reach 1.6 s where the best have 120 to 150 ms, and several coincide with moves of primaries. Which causes which was not traced. The least idle server had 11 to 14% left.
- **TPC-C waits for row locks.** A delivery takes 72 to 195 ms on average in place of about 800, and a new order's tail is longer. The cause was not traced.

## Faults

**A zone with three coordinators fell silent for 20 s**, first the one with the manager primary, then another. Clients were interactive, with a response timeout of 3 s. Commits resumed within 2 s.
The lost coordinators' clients wrote again in the fifth second. Their slowest transactions took 7.5 to 9.2 s, and then 9.1 to 11.0 s; the others' took 2.9 s, and then 3.7 to 5.2 s.
In the second run, the p99 stayed near 2 s until 13 s after the fault. Primaries were still returning from the first fault shortly before it.

**A data host with 16 members was destroyed** under interactive load, with agents on all hosts. The slowest transaction then took 1.3 s. After 60 s, the primary of one of its groups was stopped with `--force`, and its agent started it 2 s later.
The group had a primary 0.9 s after that start, and the slowest transaction took 3.1 s. The replacements began after 96 s, and all 16 were voters 21 s later. The worst second of those had a p99 of 176 ms. The stores were small: three sampled ones had 87 to 278 MiB.

**Placement.** Before the faults, no primary left its preferred member in an open loop. 39 left in closed loops and during TPC-C's bulk load: 20 for a slow disk, 18 for slow round trips and one for CPU time.
The other 31 moves were returns at the end of the quarantine of 5 minutes. So under overload, the quarantine only postpones the reverse move past the interval that the target counts.

## What stands in the way

- **The pacing grid saved nothing here.** A data host flushed 8,700 times/s at 60,000 pipelined transactions/s, against 9,400 with 0.5.0; the grid would allow about 2,100. The p99 is above the [veto's](pacing-grid.md#the-veto) 25 ms, which is the probable cause.
- **Medians are within 1.2 to 1.7 times the limit in the open loops of the table without fees.** A request to a data node takes 4 to 7 ms under load, and the tunnel and the kernel's workers take more CPU time than an interactive coordinator's loops.
- **The send windows admit more than the fixed limit did**, which raises both the peak and its tail.

Not measured: 30 minutes at 60,000/s, READ COMMITTED without the declaration on the new build, fees and faults on 0.5.0, more than 128 warehouses, the message model, and the first list's 1,000 machines.
