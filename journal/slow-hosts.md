# A slow host, and backpressure for each group

When one of eight data hosts shared its core with three busy loops, a closed loop fell from about 140,000 to 12,000 transactions/s, with a p99 of 6 s. A busy primary never left its host, each primary chose
its successor alone, and a fixed limit of 1,024 running statements per coordinator bounded the peak.

The measurements are on 32 idle cores: 16 groups on 8 hosts of one core each, 2 coordinators, and 4,000 pipelined wallet clients. Each ran once, for 10 s, after 15 s of load on the slow host.

## Where the connections wait

The new metrics confirm the guess. With one primary left on the slow host and no windows, its group answered after 330 to 500 ms and all others after 2 to 9 ms. The mean write spent 175 to 196 ms in
statements and 41 to 54 ms in lock queues, against 16 and 0 when healthy. With windows, 1,900 to 3,200 of the 4,000 connections waited in front of that one group.

Windows alone restore no throughput, because every client of a closed loop soon needs the slow group. They also bound its queue only partly: its delay stayed at about 250 ms, because a transfer that has
started on another group passes the window.

## The window

| Option | Assessment |
|---|---|
| Credits in the primary's responses | A new message, and the primary cannot see the queue in its relay and sockets. Not built |
| Count the unanswered requests, each for 100 ms at most | 200 waiters of one locked row would stop their group for seconds. Not built |
| **Count the requests after the last answered one** | A primary starts requests in order, so this excludes lock waits and scans. It needs no new message |

With one round trip in the window's period, a link with 80 ms took 1.7 s to reach its rate. It now has two.

| Healthy cluster | Transactions/s | Transfer p99, ms |
|---|---|---|
| The fixed limit | 92,207, 94,908 | 107, 100 |
| The limit and windows | 84,368, 94,710 | 97, 97 |
| **Windows only** | 105,620, 97,752, 99,040, 107,446 | 156, 106, 92, 152 |

The limit on admissions per turn stays. Nothing now limits the transactions that wait for a slow manager or for cold reads.

## Placement

| Signal | Assessment |
|---|---|
| Waits for a CPU | They follow the role: 60 to 80% on every healthy host at the peak. Only a precondition |
| Idle time of the target | None at the peak, and little at half of it, because batches shrink |
| CPU time of each primary | A starved one uses less |
| **Requests per second, over the CPU time that other processes leave** | 95 to 100% on healthy hosts, 5 to 28% on the slow one |

Hosts are told apart by their kernel and affinity mask, and not by their address. A test cluster on a saturated machine is then one host, and has nowhere to move.

The detection of a slow disk or network stayed in the primary, because it needs the probes among the members, and the managers' group and version 5 need that code anyway. For data groups, the manager's view replaces
the rule on one long round trip.

The first version failed with one busy loop: 0.17 to 0.55 of the healthy rate, against 0.84 to 0.99 with 3, 6 and 18, where the rule on late flushes usually moves the primaries sooner. In all three runs, a move was ordered late or did not take
place, and the next attempt took 8 s. A starved primary keeps one standby lagging, and a transfer waited for that standby before it drained. It now drains first, and a failed move is repeated after 2 s.
Which of lag and lost orders caused each failure was not traced.

With the square of the share, noise of 10 points moved a primary among hosts that had all lost 70%, so such differences are ignored.

## Results

The final version, with 15 s for each measurement. Every run ended without a primary on the slow host, and with at most three on another.

| Busy loops | Healthy transactions/s | Slow over healthy | Transfer p99, slow over healthy |
|---|---|---|---|
| 1 | 103,210, 101,230, 123,557 | 0.84, 1.01, 0.78 | **3.2**, 1.5, 2.7 |
| 3 | 113,405, 121,680, 110,581 | 0.83, 0.79, 0.92 | 1.7, 1.8, 1.4 |
| 6 | 113,585 | 0.81 | 2.7 |
| 18 | 107,910 | 0.97 | 1.7 |

The healthy p99 was 100 to 130 ms. Release 0.5.0 did not run on the same machine. In the run with 3.2, the last moved group had a mean delay of 108 ms, so its move probably ended late.
One busy loop took about 80% of its core, probably because all nodes share one scheduler group, so a mildly slow host is not covered.

## Bursts

Pauses of 30 to 50% for 6 s give the same mean round trip as a process that runs 10 ms of every 50, which must move within 10 s. A longer history would have missed that limit under packet loss. So after a slow second,
a data primary measures its pauses. In 12 bursts, data primaries then made no move, against 7 and 9 moves of all groups before. The managers' primary keeps its rules and moved 3 times, without an abort.
As a share of the whole second, interruptions of the starvation made it look mild, and its move took 9 s. The share now counts only within a series of pauses.

## A move under load

Twelve switchovers in 16 s, at 7,500 interactive transactions/s on 8 groups: the slowest transfer took 88 ms (57 without), and 0.51% of the transactions were retried (0.44% without). Aborts were not told apart from conflicts.
A transaction that stays open for over 250 ms still aborts, and a starved primary needs 400 to 700 ms for its transfer.

## A group that is out

With one group of 8 stopped, a pool of 32 connections now keeps 524 of 606 commits/s, and had 8 of 511.

## What stands in the way

Sixteen primaries on seven hosts put three on two of them, which bounds the ratio near 0.85. Only moving members or buckets would spread that load further.
