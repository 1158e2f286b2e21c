# Failures at peak

## Questions for separate machines

The simulator and local processes meet the limits at 300 to 3,000 transactions/s. One machine cannot carry 60,000/s on 64 groups with a margin for recovery,
and has no real round trips. These questions need the [reference layout](../docs/performance-cluster.md#machines):

1. For each fault of each role, how slow is the slowest transaction, and how soon is the p99 back?
2. Do 2,500 clients of a dead coordinator write again within 5 s?
3. Does a slow coordinator raise the others' p99?
4. What do a reseed and a backup cost?
5. Why do one or two coordinators set the p99 at 120,000/s, and why did the fee load once stall for 3 s?

## The first run

b25c58cb, each fault once. Three of eight client machines missed the start of the first series, because 2,500 logins take 10 to 14 s with 32 at a time. Only these faults were repeated at the full rate:

| Fault | Slowest transaction, s | Over 2 s | [After the fixes](../docs/performance-cluster.md#failures-at-peak), s |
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

The [election timeout](failover-timing.md#a-timeout-that-follows-the-load) is shorter under load. A new manager primary waits only 1.2 s for the remaining sessions once most are back, instead of 3 s in all:
the locks of a lost zone's coordinators had blocked the hot accounts for that long.

## Open

- Under the fee load, failovers still exceed 2 s. A commit gives up on its predecessor after 1 s, which probably starts a cascade just as the new primary arrives.
- With zones of four hosts, each host shares all its groups with the same two others, so one can inherit all its primaries. Spreading them would cost more packets and more pairs of failures that stop a group. It was not tried.
- A starved data machine raises the p99 for 4 s, although elections replaced three of its primaries after 1.5 s. Loss of 5% on the manager primary moved nothing in 12 or 15 s.
- About 6 s into a silent manager failure, the p99 rose to 300 ms for 2 s in the first run. The witness's round timeout is suspected.
- In 19 minutes, 59 primaries handed over as degraded, most of them without an injected fault, on hosts with up to 60% steal.
- Interactive clients of a starved coordinator doubled the others' p99 in the first run, and raised it 1.5 times in the second. Admission control does not notice starvation.
- Once, the return of 2,500 clients to a resumed coordinator raised its p99 to 3 s. The plot shows that before the first data partition.
