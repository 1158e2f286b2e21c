# Admission control

## Problem

Closed-loop load A with 2 groups, 2 coordinators of one loop each and a million accounts. From 2,048 to
12,000 connections, throughput held but the share of transfers that met a conflict went from 4% to 20%,
and their p99 from 0.5 to 9 s. Every statement waits behind all other sessions, so a lock is held for a
second, and the 1,000 hot accounts are asked for more commits than they can then give.

The queue has to be in front of the transaction, where it holds nothing. A limit on open transactions
cannot be used, because load B keeps 20,000 open on purpose. A limit that adapts to latency was not built:
it would throttle a cluster whose network is merely slow.

## Attempts

Other jobs kept the load average at 55-90 on the 18 cores, and the client shared them. Throughput varied
by 40% between equal runs, so only the conflict rate and the p99 can be read. Each row has three runs of
8 s at 12,000 connections, alternated with runs of the version without admission control.

| Version | Transfers with a conflict | Transfer p99 | tps | tps of the alternate runs |
|---|---|---|---|---|
| None (nine runs) | 18.8-21.4% | 8.9-11.1 s | 10,300-15,900 | |
| At most 1,024 running statements | 16.4, 12.7, 17.9% | 8.8, 6.2, 9.3 s | 11,045, 14,720, 11,771 | 10,291, 12,426, 13,046 |
| Also at most 32 begins per turn | 10.3, 5.5, 12.4% | 4.3, 2.5, 6.5 s | 16,096, 14,892, 13,566 | 15,890, 14,228, 14,291 |
| The same with 64 (kept) | 10.2, 11.0, 17.0% | 4.3, 4.8, 8.8 s | 15,282, 13,421, 11,547 | 15,427, 11,138, 14,648 |

Wrong guess: that counting running statements is enough. When the loop itself is the bottleneck, open
transactions wait in unread sockets, where nothing counts them, and each long turn admits another 1,024.
Limiting the begins per turn bounds them to that number times a transaction's lifetime in turns. With it,
`pg_stat_activity` showed about 5,400 sessions queued and 400-500 open per coordinator, except in one
early sample, which had 1,700 and 2,600 open.

With 32, throughput at 2,048 connections was lower in all three pairs (by 13, 8 and 21%), probably from
smaller batches. With 64 the pairs were +7, -20 and 0%. So 64 stays, although 32 cut conflicts more.

A statement stops counting after 100 ms, so that sessions blocked on a lock or a failed group slow new
transactions to no fewer than 10,000 a second per coordinator.

Not shown: that goodput at twice the capacity stays above 90% of the peak. That needs quiet machines
and a client that is not starved itself.
