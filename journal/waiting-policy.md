# How a loop waits between turns

## Problem

On one machine, one client's transfer took 1.6 times as long as PostgreSQL's. Pipelined clients had a transfer p99 of 98 ms at 100,000/s, with a median of 10. Interactive ones missed 50 ms at 80,000/s while 7 cores were idle.

## Method

Otherwise idle virtual machines with 32 cores and one disk, a new one for each series: 4 groups, 2 coordinators, TLS, a million accounts (100,000 for one client), the report repeating, the data verified, and an outdated compiler profile.
The hosts withheld 0 to 5 cores, so compare only within a table. All options were temporary switches in shared memory. In the closed loops they changed every 0.17 to 0.37 s,
throughput was taken from the loopback packet rate, and a regression removed the withheld time and the drift.

## One client: members poll

A transfer passes through about 20 wake-ups in sequence. Upper bounds, with a standard error of 3%:

| Option | Throughput of one client |
|---|--:|
| The second standby gets a batch only after its commit | 0% |
| The managers' second standby gets every ninth batch | +10% |
| Members flush on their loops, which [risks elections](replication-hot-path.md) | +10% |
| A member polls while its own batch is outstanding | +15% |
| [Conditional commits](conditional-commits.md) | +23% |
| Primaries always poll | +29% |
| All members always poll | +53% |

[An earlier attempt](system-calls.md) had polled for 40 us, less than the gap between two statements, and gained nothing. Polling under any load [costs too much](coordinator-cpu.md).
So the coordinator's detector of a serial client now sets a deadline, which travels with the messages through the shared rings. Three alternating runs of 1 s:

| Deadline after the client's last activity | Transfer p50, ms | Balance read p50, ms | CPU per transaction with the client, ms |
|---|---|--:|--:|
| None | 3.01, 2.43, 2.72 | 0.29 | 2.1 |
| 1 ms | 1.70, 1.65, 1.89 | 0.19 | 6.1 |
| 3 ms | 1.65, 1.52, 1.76 | 0.15 | 11.3 |
| 10 ms | 1.94, 2.14, 2.43 | 0.17 | 22.0 |
| PostgreSQL, afterwards | 1.52, 1.47, 1.46 | 0.13 | |

The deadline is 2 ms, as for the coordinator itself. Why 10 ms is slower was not examined. **The price is three to five times the CPU time, while one such client runs.**
A member therefore polls only while the host's runnable threads take at most 3/4 of its cores. Links between hosts carry no deadline.

## The stall at 100,000/s: a primary on the disk's CPU

| Guess | Test | Result |
|---|---|---|
| All members fill a new log segment with zeros at once | Flushed pieces of 256 KiB; a random start | The slowest intervals of 30 ms mostly had no such writes, and the p99 did not improve |
| The report, or page faults | No report; huge pages | No gain |
| Removal from the overlay, or the row cache's lock | An eighth of the slice; a profile of only the turns above 6 ms | No gain, and the profile was as flat as that of short turns |

Those turns were preempted about 1.5 times per ms, however, and their CPU was the one that takes the disk's interrupts. A data primary is 85% busy at this rate. On that CPU it falls behind and never sleeps, so no wake-up moves it.
[The same preemptions](one-machine-tail.md) had been seen before, and were then answered with fewer flushes. Three rounds of 5 s in rotating order, with 8 loops per coordinator and paced turns:

| | Pipelined, 100,000/s: transfer p99, ms | Time in turns above 6 ms on that CPU, ms | Interactive, 85,000/s: p99, ms |
|---|---|---|---|
| No migration | 79, 94, 97 | 540, 848, 1,186 | 459, 121, 84 |
| That CPU is removed from the loops' affinity masks | 43, 40, 28 | | 291, 92, 97 |
| **A loop migrates after a long turn with frequent preemptions** | 41, 41, 72 | 70, 89, 100 | 279, 85, 81 |
| It migrates after any turn of 4 ms | 57, 33, 45 | 180, 42, 81 | 217, 93, 66 |
| The masks as above, without paced turns | 129, 46, 38 | | 754, 664, 109 |

The masks need knowledge of the machine's devices; an operator can set them with `taskset`. Migrating after any long turn would also move every bulk load 30 times a second.

## Paced turns

A loop that is 70% busy runs many small turns, and each costs a wake-up and a reload of its code. A fixed minimum turn [delays small numbers of clients](system-calls.md).
`TurnPacer` applies one only to a busy loop with 48 active sockets, and to the members that it sends to. The last row above shows its gain by itself in an open loop: the p99 was lower with it in all six pairs.
Closed loop with 1,500 interactive clients, without pacing against with it (standard error 2.4% for the throughput):

| Loops per coordinator | Throughput | Coordinators' CPU per transaction | Data primaries' | Managers' | The load generator's |
|---|--:|--:|--:|--:|--:|
| 6 | +3% | +5% | 0% | +25% | +2% |
| 8 | -5% | +12% | +7% | +69% | +4% |

The load generator uses the same event loop, so it is paced too, against PostgreSQL as well. It sends the same bytes and makes the same checks, and its delay counts in the latency.
Twice the interval lost 6 to 9% of the throughput.

## What gained under 5%

Each by itself, in the same closed loop, with standard errors of 1 to 1.4%. These were prototypes of a few lines, and are not in the history.

| Option | Throughput in each series | Coordinators' CPU |
|---|---|---|
| Encrypt a turn's replies before sending any | +3.7, +0.3, +0.9% | -1 to -3% |
| Read a turn's sockets before decrypting any | -0.2% | -1% |
| Keep OpenSSL's record buffers | +2.8, +1.6% | -1 to -2% |
| Reno in place of BBR | +3.2, -1.1, +0.6% | -1 to -2% |
| Write the links before the clients' sockets | 0.0, +0.6% | -1% |
| Huge pages for the code; for the heap. Switching them may have disturbed the run | -3.0, -4.5%; -3.5, +0.1% | |
| Coordinators poll for 0.3 ms before they sleep | -0.3, -2.1% | +5 to +14% |
| Each coordinator loop pinned to a CPU | -6.3, -3.7% | |

The first four together gave 4 to 6%.

## Result, and the number of loops

[The manual](measurements-one-machine.md#the-wallet-with-tls) has all three changes against b25c58cb. The measured program was 02906edf before its last rebase, and also had the other changes since b25c58cb.
The same alternation had the earlier default of 6 loops per coordinator. Transfer p50/p99 in ms:

| | b25c58cb, 6 loops | 6 loops | **8 loops** |
|---|---|---|---|
| Interactive, 80,000/s | 122/348, 17/60, 17/48 | 26/57, 170/244, 23/54 | 22/52, 20/39, 21/41 |
| Pipelined, 100,000/s | 12/82, 11/160, 14/127 | 11/41, 12/147, 11/102 | 11/91, 12/116, 11/41 |
| Pipelined, 110,000/s | | 12/40, 17/46, 13/32 | 15/51, 14/38, 14/32 |
| One client, p50 | 2.46, 2.14, 2.24 | 1.68, 1.65, 1.46 | 1.44, 1.42, 1.47 |
| Fee and shared accounts, 1,000 pipelined clients, thousand/s | 55.7, 56.2, 58.3 | 54.5, 51.6, 53.6 | 57.6, 51.3, 56.4 |

Pacing pays only with more loops, so coordinators now get half of a shared host's cores. **It adds about 4 ms to an interactive transfer's median** at these rates. One client uses one loop, so the
difference between the last two columns shows the noise: the ratio to PostgreSQL is 1.1 to 1.3. Separate machines were not measured.

**A second stall remains.** 100,000/s was worse than 110,000/s, which ran next, by a factor of about two or three in four of six runs. It ran after about 30 s of load, which is about when the data nodes
[first write table files](one-machine-tail.md#compactions-in-the-same-second). That cause is a guess.

## What bounds the rate

At 85,000 interactive transactions/s, one takes 84 us in the load generator, 135 in the coordinators, 37 in the data primaries' loops, 15 in the report's scans, and 25 in all other threads.
That is 296 us, so 32 fully busy cores would carry 108,000/s, and 120,000/s is out of reach without less work. Nearly half of a coordinator's time is in the kernel, mostly for 3.4 round trips with the client.
Pipelined clients are bound by the four primaries' loops: 4 / 34 us = 118,000/s.
