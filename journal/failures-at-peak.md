# Failures at peak

## Questions for separate machines

The simulator and local processes meet the limits at 300 to 3,000 transactions/s. One machine cannot carry 60,000/s on 64 groups with a margin for recovery,
and has no real round trips. These questions need the [reference layout](measurements-cluster.md#machines):

1. For each fault of each role, how slow is the slowest transaction, and how soon is the p99 back?
2. Do 2,500 clients of a dead coordinator write again within 5 s?
3. Does a slow coordinator raise the others' p99?
4. What do a reseed and a backup cost?
5. Why do one or two coordinators set the p99 at 120,000/s, and why did the fee load once stall for 3 s?

## The first run

b25c58cb, each fault once. Three of eight client machines missed the start of the first series, because 2,500 logins take 10 to 14 s with 32 at a time. Only these faults were repeated at the full rate:

| Fault | Slowest transaction, s | Over 2 s | [After the fixes](#the-second-run), s |
|---|--:|--:|---|
| Data: kill | 2.5 | 29 | 0.5 to 0.7 |
| Data: partition | 2.3 | 102 | 1.3 |
| Data: power loss | 11.0 | 63,033 | 1.3 |
| Manager: pause | 2.2 | 8 | 1.2, 1.3 |
| Manager: power loss | 1.2 | 0 | 1.1 |
| Coordinator: kill | 3.6 | 9,750 | 3.0, 3.6 |
| Coordinator: partition | 6.8 | 48,634 | 5.9, 6.5 |
| Zone: partition, on the other coordinators | about 5 | | 2.5 |

The two runs had different machines and did not alternate. No fix addresses the first row, so its gain is noise. Nor does one address most of the third:
all five primaries moved to the neighbour with 40% CPU steal, which could not carry ten.

**The slow coordinators at 120,000/s are starved by their hosts.** In both runs, a coordinator fell behind when its CPU steal reached 40 to 50%, and the others kept a p99 of 50 to 230 ms.
Nothing sends such a coordinator's clients elsewhere.

**One handover stopped the fee load for good**: 1,286 of 60,000 transactions/s committed. Clients that timed out after 3 s probably kept it stopped. The earlier stall of 3 s has no logs, but fits the same cause.

## Fixes

The simulator reproduced the stall with 16 groups, 20 hot rows, 2,000 clients and 4,000 transfers/s. The figures are the time with hardly a commit after the kill of a primary, in steps of 0.25 s. Other changes altered the seeds' schedules between rows.

| Change | Stall of each seed, s |
|---|---|
| None | 2, 1, over 2.5 |
| A primary tells the coordinators of an aborted chain member's dependents to abort them. They had waited for closed chains on other groups, and kept their own closed | 0.25, 0.25, 1.5, 0.25 |
| A request that was queued for the new primary gets its prepare ahead. Without it, each held its row for a round trip | 1, 0.25, 0.25, 0.25 |
| After a dependent's abort, proposals pause for up to 300 ms instead of 100. The backlog had joined chains that the cascade had yet to reach | 0.25, 0.25, 0.5, 0.25 |

Wrong guesses for the second cause were mispredicted trials and transactions that lock one group at a time. Counters showed neither.

The longer pause only hid a second cascade, which returned in 3 of 10 seeds when other changes altered the schedules. Tuning the pause and the number of revocations did not help.
A trace showed its root: a transaction with two predecessors had sent its commit when one of them aborted. The manager had deferred that commit behind the other one, and rejected it only 156 ms after
its coordinator had got the primary's report. Its chain on a second group stayed open meanwhile, and 1,300 transactions joined it. The coordinator now forwards that report to all groups of the transaction.
The manager could reject such a commit sooner, but that would change how its log is replayed.

| With the forwarded report, longest pause | Runs | First 50 ms at the full rate end after, ms |
|---|--:|---|
| 300 ms | 20 | 350 to 550 |
| 100 ms, as after any member's abort (chosen) | 120 | 300 to 500 |
| 30 ms, about two round trips of this network | 20 | 250 to 400 |

No run had a second cascade.

The [election timeout](failover-timing.md#a-timeout-that-follows-the-load) is shorter under load. A new manager primary waits only 1.2 s for the remaining sessions once most are back, instead of 3 s in all:
the locks of a lost zone's coordinators had blocked the hot accounts for that long.

## The second run

Pipelined, remote clients at 60,000/s, with the hosts in three zones. The version is 7a4b8a13 with [these fixes](#fixes). No transaction failed, and the stored data was verified.
A cell lists every run. The slowest transaction bounds the outage. The p99 has recovered once it stays within 1.5 times its earlier median for 3 s, and "no" means not within 5 s of the fault's end.
That median varied from 50 to 190 ms with the hosts' other tenants, which also disturb the recovery times.

| Machine | Fault, for 6 to 10 s | Slowest transaction, s | p99 recovered after, s |
|---|---|---|---|
| Data | Kill | 0.6, 0.7, 0.5 | 0.7, 2.7, 1.4 |
| | Pause | 1.4, 1.6 | 1.7, 2.7 |
| | Partition | 1.3, 1.3 | 7.7, 1.7 |
| | Power loss | 1.3; 0.1 on a host without primaries | 3.7; 0 |
| Manager primary | Kill | 0.2, 0.3 | 0.7, 1.7 |
| | Pause | 1.2, 1.3 | 2.7, 2.7 |
| | Partition | 1.4, 1.6 | 2.7, no |
| | Power loss | 1.1, 1.1 | 1.7, 1.7 |
| Coordinator with 2,500 clients | Kill | 3.0, 3.6 | 3.7, no |
| | Pause | 7.5, 6.0 | no, 6.7 |
| | Partition | 5.9, 6.5 | 6.7, no |
| | Power loss | 4.2, 3.6 | 4.7, 4.7 |
| Zone with the manager primary and two coordinators | Power loss | 3.9; 2.6 on the other coordinators | no |
| | Partition | 10.8; 2.5 on the other coordinators | no |

The clients of a silent coordinator first wait for their own timeout of 3 s, and again if they pick another lost one. Their 2,500 TLS logins then take about 3 s, on one client machine.

The next faults lasted 12 s and ran once. The figures are the transfer p99 of single seconds, in ms.

| Machine | Fault | Median before | Median during | Worst |
|---|---|--:|--:|--:|
| Data | Disk limited to 2,000 operations/s | 147 | 86 | 344 |
| | 30 ms of delay | 109 | 58 | 162 |
| | 5% loss | 78 | 98 | 188 |
| | 32 busy processes | 62 | 76 | 2,818 |
| | Return with empty disks, which takes 3 s | 79 | 77 | 174 |
| Manager primary | Disk limited to 300 operations/s | 68 | 86 | 336 |
| | 30 ms of delay | 56 | 154 | 287 |
| | 5% loss | 110 | 203 | 401 |
| | 32 busy processes | 77 | 185 | 532 |
| Coordinator, as five others see it | 30 ms of delay | 66 | 73 | 141 |
| | 5% loss | 72 | 58 | 99 |
| | 32 busy processes | 55 | 58 | 86 |
| The same with interactive clients | 30 ms of delay | 954 | 664 | 713 |
| | 32 busy processes | 446 | 659 | 1,081 |
| All | Backup of 34 million rows, in the first 15 of its 34 s | 80 | 73 | 102 |

A starved coordinator's own clients waited up to 9 s. Beside a starved data machine, 1,216 transactions took over 2 s.
**Hot accounts prolong a failover.** Under the load `fees`, the slowest transaction took 1.2 s after the kill of a data machine, and 3.6 s after its pause.
It took 2.4 s around the kill of the manager primary, but that rise began 2 s earlier, when seven data primaries handed over without an injected fault.

## Open

- **The fee load can still stop for good.** In [the third run](measurements-cluster.md#failures-at-peak) it exceeded the noisy hosts' capacity. Once its latency reached the clients' timeout of 3 s, hardly anything committed for the remaining 88 s.
  Each disconnect probably aborts a chain member and all behind it, while 20,000 logins repeat. Such aborts were [reproduced and fixed](bugs/hot_rows/disconnects_stop_commits_on_hot_rows.md) on one machine; that run was not repeated.
- A starved data machine's primaries still handed over only about 3 s after the fault, although one window now suffices. Why is unknown.
- A TLS login costs the load generator 3.8 ms of CPU with these machines' OpenSSL policy, which prefers P-384. So one client machine cannot log 2,500 clients in within 2 s of their timeout.
- The fee load's 3.6 s was blamed on the timeout for a predecessor. The logs show [planned handovers](primary-placement.md#draining-before-a-handover) instead. Their drain has not been measured under that load.
- With zones of four hosts, each host shares all its groups with the same two others, so one can inherit all its primaries. Spreading them would cost more packets and more pairs of failures that stop a group. It was not tried.
- A starved data machine raises the p99 for 4 s, although elections replaced three of its primaries after 1.5 s. Loss of 5% on the manager primary moved nothing in 12 or 15 s.
- About 6 s into a silent manager failure, the p99 rose to 300 ms for 2 s in the first run. The witness's round timeout is suspected.
- In 19 minutes, 59 primaries handed over as degraded, most of them without an injected fault, on hosts with up to 60% steal.
- Interactive clients of a starved coordinator doubled the others' p99 in the first run, and raised it 1.5 times in the second. Admission control does not notice starvation.
- Once, the return of 2,500 clients to a resumed coordinator raised its p99 to 3 s. The plot shows that before the first data partition.
