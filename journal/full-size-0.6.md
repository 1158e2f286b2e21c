# Reservable columns, send windows and the pacing grid at full size

## Question

[Reservable columns](../docs/hot-accounts.md), [backpressure and placement](slow-hosts.md) and the [pacing grid](pacing-grid.md) were measured on one machine only, whose hosts share a clock, a kernel and a scheduler.
What do they gain or cost against 0.5.0 on the [reference layout](../docs/performance.md#separate-machines), and where does the time go now? The targets are defined on that layout, so no smaller cluster answers this.

## Result

**The machines were too slow to test the targets at 60,000/s.** Except with Zipf, data machines and coordinators lost 14 to 31% of their CPU to other tenants on average, and the worst up to 62%.
Neither version sustained 60,000/s from interactive clients, so READ COMMITTED also ran at 30,000/s. Trust only large ratios, and do not compare with the earlier runs.

| Target | ca2c163d against 0.5.0 |
|---|---|
| 60,000/s with fees, at twice the p99 without at most | **Missed**: 45,830/s. At 30,000/s, the p99 was 1.7, 1.7 and 6.2 times that without fees, and the third run left transactions unsent |
| Declared and without fees, 0.7 times the p99 of 0.5.0 | **Missed** in the one pair at 60,000/s, where both had a backlog. At 30,000/s: 0.31, 0.24 and 1.23 times |
| Pipelined, 400,000/s at a p99 of 200 ms | **Missed**: 205,180 and 238,770/s at 623 and 541 ms. That is 1.25 and 1.24 times the rate of 0.5.0, at 0.9 and 1.2 times its p99 |
| Server CPU per commit | 5 to 12% less with interactive clients (1% in one declared pair), and the same with pipelined ones at 60,000/s. The data logs flush half as often |
| Zipf 0.99 at READ COMMITTED, declared | 3.2 times the rate, in one pair |

The interactive median without the declaration was 34 to 47% higher than that of 0.5.0 in all three pairs, and in the first set of machines. In load B it was lower. Steal and backlog differ between the runs, so this is a suspicion.

No transaction failed, and no node exited. `bench merge` passed all 27 runs and the stored data of both clusters. Every machine had its own boot ID, so the manager told them apart.

## Method

Both versions had their own cluster with 40 million accounts on the same 31 machines (AMD EPYC, 8 cores), and one was under load at a time. Settings were the defaults, with TLS and the report repeating.
The new build had a fresh compiler profile, and was the load generator for both. Runs lasted 15 s after 3 s of warm-up. Each client machine used one coordinator, through 1,005 connections; load B had 4,200, the pipelined closed loop 3,000, and Zipf 32.
"Declared" is the new build with a reservable balance, and "fees" are 10 fee accounts. The machines were the 31 of 43 that mostly had the least steal in a probe of 4 s, which predicted little.

**The limit** counts 5 round trips for a pipelined transfer and 12.5 for an interactive one, at the idle median of 2.7 ms for a TCP handshake, and three flushes of 1.2 ms. It omits the fee's statements.

## Where the time goes

Times are in ms, and p50 and p99 are the transfers'. The stages are the coordinators' means over all writes, with those of the slowest 1% in brackets; they omit the client's round trips and backlog.
CPU is that of the servers per commit. † marks a run that left transactions unsent, whose percentiles measure the backlog.

| Load | Build | Committed /s | Limit | p50 | p99 | CPU, us | Queue | Snapshot | Row locks | Statements | Prepare | Decision |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| READ COMMITTED, 30,000/s | 0.5.0 | 29,650† | 37 | 130 | 1,720 | 1,285 | 0 | 12 (14) | 6 (276) | 35 (125) | 2 (4) | 15 (16) |
|  | 0.5.0 | 30,050 | 37 | 113 | 2,490 | 1,295 | 0 | 12 (14) | 6 (347) | 36 (65) | 3 (3) | 15 (16) |
|  | 0.5.0 | 30,270 | 37 | 118 | 1,262 | 1,239 | 0 | 14 (17) | 7 (364) | 36 (68) | 2 (2) | 18 (20) |
|  | Declared | 30,010 | 37 | 92 | 532 | 1,227 | 0 | 7 (8) | 1 (85) | 24 (60) | 7 (16) | 10 (11) |
|  | Declared | 30,140 | 37 | 145 | 606 | 1,182 | 0 | 14 (19) | 2 (140) | 33 (69) | 3 (11) | 18 (22) |
|  | Declared | 30,070 | 37 | 104 | 1,556 | 1,180 | 0 | 16 (22) | 4 (234) | 38 (94) | 3 (12) | 19 (24) |
| With fees, 30,000/s | Declared | 30,040 | 37 | 188 | 909 | 1,311 | 0 | 9 (10) | 3 (136) | 39 (123) | 20 (48) | 20 (42) |
|  | Declared | 29,850 | 37 | 176 | 1,049 | 1,332 | 0 | 9 (10) | 3 (140) | 36 (71) | 19 (36) | 18 (25) |
|  | Declared | 28,560† | 37 | 401 | 9,699 | 1,259 | 0 | 14 (19) | 13 (606) | 58 (110) | 33 (64) | 54 (78) |
| READ COMMITTED, 60,000/s | 0.5.0 | 59,470† | 37 | 199 | 3,932 | 821 | 0 | 10 (11) | 13 (530) | 31 (54) | 2 (4) | 14 (14) |
|  | New | 53,930† | 37 | 266 | 12,190 | 767 | 0 | 11 (11) | 22 (856) | 34 (61) | 3 (3) | 15 (15) |
|  | Declared | 50,410† | 37 | 254 | 12,321 | 809 | 0 | 13 (14) | 7 (377) | 38 (75) | 5 (17) | 16 (17) |
| With fees, 60,000/s | Declared | 45,830† | 37 | 1,081 | 12,714 | 927 | 0 | 11 (12) | 14 (544) | 51 (99) | 29 (43) | 38 (43) |
| Interactive, 30,000/s | 0.5.0 | 30,020 | 37 | 96 | 606 | 1,317 | 0 | 8 (13) | 3 (154) | 24 (52) | 3 (4) | 10 (8) |
|  | New | 29,940 | 37 | 133 | 958 | 1,203 | 0 | 11 (13) | 6 (286) | 25 (54) | 4 (2) | 13 (7) |
| Interactive, 60,000/s | 0.5.0 | 51,180† | 37 | 166 | 10,748 | 886 | 0 | 11 (11) | 25 (854) | 32 (50) | 4 (2) | 13 (5) |
|  | New | 54,020† | 37 | 244 | 6,619 | 783 | 0 | 10 (10) | 33 (991) | 35 (91) | 6 (3) | 13 (4) |
| Load B, 60,000/s | 0.5.0 | 55,500† | 37 | 991 | 14,418 | 953 | 0 | 11 (14) | 0 (22) | 28 (86) | 2 (15) | 15 (18) |
|  | New | 55,500† | 37 | 295 | 12,321 | 870 | 0 | 10 (12) | 0 (25) | 30 (109) | 4 (20) | 13 (16) |
| Pipelined, 60,000/s | 0.5.0 | 60,020 | 17 | 39 | 158 | 723 | 0 | 0 (2) | 1 (24) | 20 (48) | 2 (8) | 11 (18) |
|  | New | 59,970 | 17 | 40 | 164 | 729 | 0 | 0 (0) | 1 (25) | 20 (60) | 2 (7) | 12 (20) |
| Pipelined, closed loop | 0.5.0 | 164,550 | 17 | 131 | 696 | 337 | 53 (65) | 0 | 4 (41) | 33 (257) | 3 (20) | 16 (20) |
|  | 0.5.0 | 191,860 | 17 | 120 | 467 | 314 | 54 (70) | 0 | 3 (30) | 30 (76) | 3 (16) | 13 (18) |
|  | New | 205,180 | 17 | 111 | 623 | 269 | 0 | 0 (1) | 5 (49) | 46 (293) | 4 (32) | 29 (42) |
|  | New | 238,770 | 17 | 88 | 541 | 257 | 0 | 0 (1) | 3 (28) | 33 (157) | 2 (13) | 18 (29) |
| Zipf 0.99, closed loop | 0.5.0 | 580 | 37 | 53 | 6,881 | 22,000 | 0 | 5 (5) | 557 (5,522) | 14 (22) | 2 (4) | 5 (6) |
|  | Declared | 1,850 | 37 | 65 | 1,950 | 10,618 | 0 | 7 (7) | 147 (2,256) | 18 (15) | 4 (4) | 8 (8) |

The mean cores of a machine's 8. Computing is the event loops and scans, sending the relays, the tunnel, the virtual machine's agent and the kernel's threads, and disk the flush and write-back threads. Idle includes waiting for the disk.

| Load | Machine | Build | Computing | Sending | Disk | Other cluster | Steal | Idle |
|---|---|---|--:|--:|--:|--:|--:|--:|
| Interactive, 60,000/s | Coordinator | 0.5.0 | 1.66 | 1.73 | 0.00 | 0.11 | 1.8 | 3.0 |
|  |  | New | 1.78 | 1.66 | 0.00 | 0.11 | 1.7 | 3.1 |
|  | Data | 0.5.0 | 1.29 | 1.41 | 0.62 | 0.28 | 2.0 | 2.6 |
|  |  | New | 1.21 | 1.31 | 0.40 | 0.27 | 1.9 | 3.0 |
|  | Manager | 0.5.0 | 0.37 | 1.14 | 0.17 | 0.16 | 1.1 | 5.0 |
|  |  | New | 0.36 | 1.06 | 0.16 | 0.14 | 1.1 | 5.2 |
| Pipelined, closed loop, second pair | Coordinator | 0.5.0 | 2.74 | 1.68 | 0.00 | 0.12 | 1.1 | 2.5 |
|  |  | New | 3.04 | 1.58 | 0.00 | 0.11 | 1.3 | 2.2 |
|  | Data | 0.5.0 | 1.76 | 1.37 | 0.69 | 0.29 | 1.8 | 2.3 |
|  |  | New | 1.88 | 1.36 | 0.47 | 0.28 | 1.5 | 2.7 |
|  | Manager | 0.5.0 | 0.42 | 1.04 | 0.16 | 0.16 | 1.1 | 5.1 |
|  |  | New | 0.42 | 0.99 | 0.17 | 0.15 | 0.9 | 5.3 |

## Why the slowest were slowest

The same runs. The round trip is the mean from coordinators to data machines in ms. Steal is the mean percentage, with the worst machine's in brackets, and idle time is a percentage too.
Moves are the primaries that changed their machine in the last 12 s. An even placement has at most 6 primaries on a machine, and each machine has 16 members.

| Load | Build | Transfer p99 of each client machine | Round trip | Steal: data | Coordinators | Clients | Least idle server | Moves | Most primaries |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| READ COMMITTED, 30,000/s | 0.5.0 | 438 664 1,868 639 549 352 406 414 | 8.8 | 23 (51) | 28 (48) | 19 (31) | 20 | 5 | 11 |
|  | 0.5.0 | 369 336 2,785 623 532 348 348 328 | 8.5 | 22 (33) | 30 (50) | 16 (31) | 20 | 0 | 11 |
|  | 0.5.0 | 860 369 991 1,507 487 377 381 401 | 8.8 | 25 (55) | 25 (54) | 16 (37) | 18 | 0 | 11 |
|  | Declared | 213 158 664 377 135 154 254 332 | 4.9 | 23 (44) | 16 (22) | 18 (38) | 19 | 2 | 13 |
|  | Declared | 385 393 590 811 274 451 496 324 | 8.7 | 22 (42) | 30 (51) | 18 (35) | 20 | 2 | 8 |
|  | Declared | 811 244 1,737 942 227 236 233 299 | 9.8 | 19 (30) | 31 (59) | 14 (33) | 17 | 1 | 15 |
| With fees, 30,000/s | Declared | 340 401 860 1,098 299 332 479 471 | 6.3 | 25 (42) | 19 (41) | 21 (38) | 17 | 8 | 11 |
|  | Declared | 655 418 1,278 680 365 240 270 598 | 6.8 | 24 (52) | 20 (50) | 16 (34) | 19 | 0 | 10 |
|  | Declared | 9,961 606 1,622 3,932 1,032 655 590 1,024 | 11.7 | 25 (39) | 28 (62) | 19 (41) | 17 | 1 | 14 |
| READ COMMITTED, 60,000/s | 0.5.0 | 524 647 4,096 762 2,720 557 705 1,524 | 6.8 | 24 (38) | 18 (30) | 20 (38) | 18 | 0 | 11 |
|  | New | 860 795 12,321 885 770 2,294 893 5,636 | 9.1 | 23 (52) | 21 (59) | 25 (45) | 18 | 1 | 8 |
|  | Declared | 385 557 12,976 565 410 639 4,162 8,061 | 9.7 | 27 (41) | 25 (61) | 28 (45) | 18 | 3 | 11 |
| With fees, 60,000/s | Declared | 598 795 13,238 6,095 573 1,212 6,947 9,175 | 10.2 | 21 (49) | 26 (59) | 19 (45) | 19 | 6 | 14 |
| Interactive, 30,000/s | 0.5.0 | 344 369 827 737 324 283 270 426 | 6.1 | 19 (37) | 23 (42) | 18 (35) | 23 | 0 | 11 |
|  | New | 614 598 1,360 811 532 332 455 614 | 7.0 | 22 (41) | 27 (50) | 20 (36) | 20 | 4 | 8 |
| Interactive, 60,000/s | 0.5.0 | 1,032 1,212 11,403 3,506 1,098 1,180 5,505 3,801 | 9.0 | 25 (47) | 22 (53) | 18 (38) | 14 | 0 | 11 |
|  | New | 1,196 1,343 7,209 3,867 1,229 1,327 2,359 3,801 | 7.0 | 24 (51) | 21 (45) | 20 (42) | 22 | 13 | 14 |
| Load B, 60,000/s | 0.5.0 | 291 4,194 18,350 3,703 319 365 1,065 4,325 | 7.1 | 22 (55) | 17 (37) | 26 (44) | 15 | 0 | 11 |
|  | New | 1,737 434 14,156 639 381 1,425 1,360 1,982 | 7.4 | 24 (50) | 18 (30) | 26 (42) | 19 | 1 | 13 |
| Pipelined, 60,000/s | 0.5.0 | 213 152 201 139 77 78 128 76 | 6.8 | 22 (48) | 23 (39) | 18 (40) | 19 | 0 | 11 |
|  | New | 160 81 164 215 168 82 145 81 | 6.7 | 25 (53) | 21 (45) | 15 (36) | 20 | 5 | 14 |
| Pipelined, closed loop | 0.5.0 | 279 496 2,982 483 455 377 406 1,327 | 9.8 | 28 (52) | 20 (49) | 21 (41) | 17 | 4 | 11 |
|  | 0.5.0 | 217 227 2,720 422 266 852 248 467 | 7.1 | 22 (39) | 14 (42) | 17 (35) | 15 | 0 | 11 |
|  | New | 438 492 2,556 598 397 778 479 721 | 9.7 | 23 (57) | 20 (41) | 22 (37) | 17 | 18 | 13 |
|  | New | 201 504 1,311 446 229 778 266 926 | 8.3 | 19 (45) | 16 (31) | 24 (40) | 22 | 10 | 10 |
| Zipf 0.99, closed loop | 0.5.0 | 6,881 8,651 6,881 6,947 6,947 7,012 6,881 6,816 | 3.5 | 14 (45) | 7 (30) | 4 (9) | 32 | 0 | 11 |
|  | Declared | 1,999 2,015 1,901 1,868 1,966 1,982 1,901 1,982 | 4.3 | 15 (34) | 15 (46) | 6 (16) | 28 | 3 | 13 |

- **Single machines set the merged p99.** The third client machine was the worst in most runs. It lost up to 44% of its CPU, and its coordinator up to 61%. Its 1,005 connections carry 7,500/s only up to a mean latency of 134 ms.
- **Row locks are the largest stage of the slowest 1%** in every interactive load but B. At 30,000/s, the declaration lowers them from 276 to 364 ms to 85 to 234 ms.
  With Zipf they are still 147 of a write's 184 ms. The wallet's holds take `FOR UPDATE`, which excludes increments, and that is the probable cause. It was not traced.
- **Fees cost time in the commit, not in lock queues:** the prepare takes 19 to 33 ms, against 3 to 7 without fees.
- **The send windows removed the admission queue** of 53 ms at the peak. Statements and the decision took back 8 and 25 ms of it. In two runs at 60,000/s, 1 to 3% of the transactions waited for a window.
- **The manager's placement does not settle under changing steal.** The new cluster moved 78 primaries in its 16 runs, against 9 in the 11 runs of 0.5.0. In all 13 minutes it moved 151 against 65: 85 for slow round trips, 59 for CPU time and 7 back to the preferred member.
  A machine had up to 15 primaries, against 11. In the first set of machines, one with 20% steal had all 16 at idle. Whether the moves gain or cost latency was not separated.

When the managers' primary moved, its successor closed two coordinators' links with `snapshot read before the primary's first step or confirmation`. No transaction failed for it, 0.5.0 logged none, and it was not traced.

## Runs that are left out above

The first set of machines had as much steal, and 5 s were too short for some machines' logins. These runs offered 7,500/s from each client machine that started.
Two more, of interactive clients, were not evaluated, and the second was interrupted. Both clusters' totals and ledgers passed, but the acknowledged writes were not compared.

| READ COMMITTED | Client machines that started | Committed /s | p50 | p99 |
|---|--:|--:|--:|--:|
| 0.5.0 | 7 | 48,690† | 135 | 7,078 |
| New | 7 | 46,470† | 199 | 9,699 |
| Declared | 5 | 36,410† | 176 | 2,458 |
| Declared, with fees | 6 | 40,640† | 274 | 7,274 |

On the second set, the first run of 0.5.0 at READ COMMITTED missed its start time, and sent nothing. It is the idle measurement. Its repetition ran five minutes after the new build's runs.
The 0.5.0 run of load B drained for 12 s, into the logins of the next run.

## What stands in the way

Round trips of 5 to 12 ms under load, against 2.7 ms at idle, multiplied by 12.5. No server was less than 14% idle. The targets need a repetition on machines with little steal.

Not measured: pipelined clients at 120,000/s, fees on 0.5.0, faults, and three runs of any load but READ COMMITTED at 30,000/s.
