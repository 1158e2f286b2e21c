# The tail of the latency on one machine

## Problem

With 4 groups on one machine, the transfer p99 was 5 to 8 times its median, and passed 50 ms far below the peak throughput. On tmpfs it was about a third
as long, and so was that of point reads, which write nothing.

All figures are from otherwise idle virtual machines with 32 EPYC cores and one virtual disk: 4 million accounts, interactive TLS clients, the report repeating,
both standbys synchronous, and the stored data verified. The host's other tenants change a run by more than most options do. So the options were switches in
shared memory, which changed every 3 s within one run, forward and backward, and the first second after a change was dropped. "p99" in the tables is the lowest, **median**
and highest of the remaining seconds' transfer p99, in ms. In an open loop, a backlog can carry over into the next option's highest value.

## Where the slowest 1% waits

Mean ms per stage at 70,000/s, from `coordinator_stage_seconds_total`, before the changes:

| | Snapshot | Lock | Statements | Prepare | Decision |
|---|--:|--:|--:|--:|--:|
| All reads | 2.0 | | 2.0 | | |
| Slowest reads | 2.2 | | **25.0** | | |
| All writes | 2.0 | 0.2 | 4.4 | 2.4 | 3.9 |
| Slowest writes | 1.7 | 2.0 | **35.0** | **20.2** | 4.2 |

The first guess was that begins fall back to the manager's log when the ID pool is empty. It was wrong: the slowest reads get their snapshot as fast as any.
They wait for a data primary's loop. The second guess, that the disk stalls, came from flushes of up to 67 ms. But a flush is timed on the loop, and in the
slow seconds the longest turn was as long.

A temporary watchdog recorded a stack and the thread's `getrusage` for each turn above 12 ms. In 20 s there were 60, and the longest were on data primaries:

- **Preempted 50 to 100 times**, at any instruction. The likely cause is the disk's completion work, since its one queue interrupts one core.
  That was not traced in the kernel, but these turns disappeared with the flushes. This is how a point read waits for flushes.
- **Blocked about 50 times** in `PageTable::Find`. Write-back locked the row cache's index exclusively for each page split, and
  each sleep and wake-up costs about 0.2 ms.

## Pacing the batches

A primary started a batch as soon as the last one had committed. That is 12,000 flushes a second for 15 logs, at 5,000 transactions/s as at 80,000. On this ext4 without a
journal, most flushes are three requests: the data, the inode's new time, and the cache flush.

| Interval between batches | Flushes/s | Open loop, 70,000/s: p99 | 1,000 clients: tps, p99 | 128 clients | 16 clients |
|---|--:|---|---|---|---|
| None | 11,300 | 77, **113**, 344 | 79,000, **81** | 32,000, **17** | 5,000, **10** |
| Always 3 ms | 4,500 | 33, **39**, 56 | 85,000, **44** | 27,000, **14** | 4,000, **12** |
| **Adaptive, up to 3 ms** | 4,500 | 36, **51**, 266 (it followed "None") | 83,000, **46** | 28,000, **14** | 5,000, **11** |
| Adaptive, up to 6 ms | 2,900 | 30, **35**, 55 | 84,000, **40** | | |

A fixed interval delays a lone client. The adaptive one grows by 50 us for each commit that finds entries waiting, and otherwise falls by an eighth and 50 us.
**It has a price:** 128 clients in a closed loop lose an eighth of their throughput. 6 ms showed no gain in a later run (33 against 34, and 39 against 38).
Only groups whose members share a host are paced. The fixed interval was two lines of an experiment, and is not in the history.

## Splitting pages in groups

Write-back now collects up to 64 overflowing pages for one exclusive lock. With 1,000 clients in a closed loop:

| | tps | p99 | Turns above 12 ms, in separate runs |
|---|--:|---|--:|
| Neither | 75,000 | 73, **98**, 118 | 60 in 20 s |
| Grouped splits alone | 79,000 | 53, **66**, 118 | |
| Pacing alone | 84,000 | 36, **40**, 44 | 25 in 20 s |
| Both | 86,000 | 34, **38**, 44 | 2 in 25 s |

## The coordinators' loops

Their ten loops were 97% busy while 8 cores were idle. Closed loop, three alternating rounds:

| Loops per coordinator | tps | p99 of the run |
|---|---|---|
| 5 | 87,000, 85,000, 80,000 | 36, 40, 45 |
| **6** | 93,000, 91,000, 82,000 | 43, 40, 48 |
| 7 | 92,000, 84,000, 79,000 | 42, 48, 46 |
| f82de28, 5 | 88,000, 94,000, 83,000 | 63, 55, 72 |

## Compactions in the same second

After about 40 s of load, the nodes' background threads took 6 to 9 cores for a second or two, and the p99 reached 300 to 480 ms. All 12 data nodes fill their 16 MiB of dirty
rows at the same rate, so they write their table files, and compact them, together. Each node now draws its limit from 12 to 20 MiB.
In one run of 52 s at 70,000/s, the background threads then peaked at 2.3 cores and the worst second at 61 ms. That run also had 6 loops and the new profile.

## CPU time since f82de28

In the rounds above a coordinator took 111, 114 and 120 us per transaction, against 107, 100 and 112, and the data primaries 37 to 40 against 32 to 36. The compiler profile was
then still that of f82de28, and has been retrained. The machines have no instruction counters. In a coordinator's time profile, the decoded message queue has 1.5%, fibers 0.8%,
clock readings and histograms 0.7%, table locks 0.3% and the wait for the third copy 0.02%. None was worth removing.
The CPU time with the new profile was not compared again.

## Result

[The manual](measurements-one-machine.md#the-highest-rate-within-50-ms) has the figures: at least 72,000 and 77,000/s within 50 ms, against 43,000 and 37,000 at f82de28, and 2.6 times
PostgreSQL's peak. Four times would be about 115,000/s. At 70,000/s the servers take 18 cores and the clients 7, so the cores bound it near 90,000, which is the closed loop's throughput.
There is little slack: in the three runs in which the host withheld 1.6 cores or more, with 5 loops and the watchdog, 70,000/s was not sustained.

Both searches for PostgreSQL's rate were cut off after 120 s. Its p99 stayed between 88 and 140 ms from 27,000/s down to 11,000/s, although it had been 29 ms at 26,000/s on another machine,
with 6 client threads and no closed loop before it. The cause was not found, and those runs are not counted against it.

## What gained nothing

| Option | Median p99, against the control | Verdict |
|---|---|---|
| An ID pool for 150 ms in place of 25 | 46 against 46; 43 against 38 | No gain |
| More admissions per turn, and more running statements | 42 against 46 | Noise |
| Zero-filling a segment in flushed pieces of 256 KiB | 41 against 46 | Noise |
| A quarter of the overlay's removal slice | 37 against 38 | Noise |
| Turns of at least 300 us on members | 41 against 46 | Delays a lone client |
| A short time slice for flush threads and standbys | 50 against 56, unpaced | Noise |
| `SCHED_IDLE` for scans | 41 against 46, and 6% more tps | The report got 14% less CPU, and would [starve sooner](scan-priority.md) |
| Huge pages | 45 against 46 | No gain |

One series of open-loop runs was lost to the load generator: with 6 threads at 60,000/s, reads had a p99 of 450 ms while the server's commits had one of 8 to 39. Ten threads carried 70,000/s on 7 cores.
