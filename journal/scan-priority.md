# Keeping scans out of the way of transactions

## Problem

A large scan runs on a thread with a nice value of 10, which was assumed to be enough. It was not: on 4 cores with 12 data nodes and
1,500 transactions/s, a repeated report raised the median transfer latency from 2 to 9 ms and the p99 from 5 to 21 ms.

The first guess, that the priority was not low enough, was wrong: `SCHED_IDLE` changed nothing. The launcher started each node in a new
session, and with `kernel.sched_autogroup_enabled` each session is a scheduling group. Priorities count only within a group, so a
node that was only scanning competed on equal terms with one that was committing.

## Options

4 reserved cores of a shared machine, Linux with the EEVDF scheduler, 4 groups, 1 million accounts, data in memory,
`bench wallet --rate 1500 --connections 64 --duration 4`. The policies were set from outside on the running threads. Each cell has the
transfer latency in ms of three alternating runs; the three blocks were measured minutes apart.

| Sessions | Scan thread | p50 | p99 |
|---|---|---|---|
| One per node | no report | 2.5, 2.0, 2.4 | 4.7, 3.7, 6.1 |
| One per node | nice 10 (before) | 8.2, 8.4, 9.5 | 19, 21, 21 |
| One per node | `SCHED_IDLE` | 9.2, 9.7, 8.8 | 21, 21, 20 |
| Shared | no report | 2.2, 2.3, 2.0 | 4.9, 4.7, 3.5 |
| Shared | nice 10 | 5.8, 5.6, 6.5 | 17, 16, 16 |
| Shared | `SCHED_IDLE` | 1.8, 2.7, 2.8 | 7.2, 8.2, 9.5 |
| | | | |
| One per node | nice 19, 100 us slice | 8.7, 7.9, 6.5 | 26, 20, 17 |
| Shared | nice 10, 100 us slice | 7.0, 4.8, 4.7 | 21, 14, 16 |
| Shared | nice 19, 100 us slice | 3.4, 3.7, 3.5 | 13, 12, 11 |
| Shared | `SCHED_IDLE` | 3.6, 3.8, 3.5 | 12, 13, 12 |
| | | | |
| Shared | no report | 1.7, 1.8, 2.1 | 2.7, 2.9, 4.7 |
| Shared | nice 19 | 4.3, 5.2, 5.3 | 13, 16, 14 |
| Shared | **nice 19, 100 us slice** (3068f88) | 3.1, 3.2, 3.4 | 11, 10, 14 |

## Decision

Nodes get a process group of their own but stay in the launcher's session, and scans run at nice 19 with the shortest time slice.
That equalled `SCHED_IDLE` side by side, and leaves a scan five times its share of a saturated core (1.5% against 0.3%). The share matters
beyond the scan: a preempted scan can hold the lock of a cache page, for which write-back or a transaction then waits.

## A minimum share

A report once did not finish within 300 s at a load average of 130. A thread cannot lower its nice value without a privilege, so each low-priority worker now has a
second pool with one normal thread. The next jobs go there while the worker has had less than a tenth of a core. Times in s on 2 cores with 8 busy processes, for 2 million accounts:

| | Without those processes | 904e18fb | With the minimum share |
|---|--:|---|---|
| Totals by region, three times in a row | 0.05 to 0.11 | 14.5, 14.6, 15.0 | 5.8, 0.64, 0.65 |
| `count(DISTINCT)` | 0.43, 0.75 | Over 30 | 4.9 |

The first report is slow because a job that has been submitted at the low priority stays there until it yields.

## What remains

- A report on every core still adds about 1.4 ms to the median and 8 ms to the p99. The cause of that rest was not found.
- On a machine without idle time, a query of more than 1,024 rows per group is now up to seven times slower than with nice 10, by the
  scheduler's weights.
- Nodes that are started separately, as systemd does, have separate sessions. With autogroups, or a CPU cgroup for each, a scan then
  yields only to its own node. This was not measured under systemd.
