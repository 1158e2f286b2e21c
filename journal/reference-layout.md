# The ports on the reference layout

## Question

One machine has no network, and ordered locks, restricted snapshots and the removal of `RequestPacer` all change round trips or packets. Do they keep
their gain, and cost the plain load nothing, when a round trip takes milliseconds? How far are the targets for 64 groups?

The targets are defined on the [reference layout](../docs/performance-cluster.md#machines), so no smaller cluster answers that.

## Result

[The figures](../docs/performance-cluster.md#transfer-latency) are from 4a424228 and 67159d07, installed on the same 31 machines for 30 minutes.

- The hot loads keep their gain. Zipf 0.99 and the fee accounts now sustain 60,000/s, and one account 10,000/s.
- The plain loads show no cost. Their p99 is lower in 8 of 10 pairs, but each version's runs differ by more than the versions do. The one pair of load B, run 8 minutes apart, is worse: 205 against 156 ms.
- Every latency target is missed. In rounds 2 and 3 at 120,000/s, six client machines had a p99 of 81 to 99 ms, and two set the merged figure. Reads were slow too, which points to those hosts or their coordinators and not to locks. It was not traced.

The message model ran at 120,000/s in the same alternation. Its histograms are not merged, so it is compared by client machine:

| Transfer p99, ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Model | 149 to 162 | 56 to 132 | 64 to 123 |
| 4a424228 | 103 to 164 | 87 to 279 | 81 to 512 |
| 67159d07 | 88 to 119 | 78 to 377 | 108 to 852 |

So the model misses 50 ms on these machines too. Only round 1 is within 1.25 times its p99.

## Open

- Round 2 of the fee load had a p99 of 3 s on all clients, reads included. The nodes' logs were not kept, so the cause is unknown. Keep them next time.
- In the first run of load B, four clients had not opened their 4,200 connections at the start time, so it was repeated. The preceding run had ended late. Slower logins were not ruled out.
- Runs lasted 15 s instead of the targets' 30, and the five-minute run is missing.
