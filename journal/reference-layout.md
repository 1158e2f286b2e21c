# The ports on the reference layout

## Question

One machine has no network, and ordered locks, restricted snapshots and the removal of `RequestPacer` all change round trips or packets. Do they keep
their gain, and cost the plain load nothing, when a round trip takes milliseconds? How far are the targets for 64 groups?

The targets are defined on the [reference layout](measurements-cluster.md#machines), so no smaller cluster answers that.

## Result

[The figures](#the-figures) are from 4a424228 and 67159d07, installed on the same 31 machines for 30 minutes.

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

## The figures

### Transfer latency

A cell lists every run in order, in ms. Runs lasted 15 s, and alternated with those of 67159d07.

| Load | Clients | Offered /s | p50 | p99 | p99 of 67159d07 |
|---|---|--:|---|---|---|
| `pipelined` | Remote | 60,000 | 34, 29, 34 | 86, 96, 100 | 92, 141, 86 |
| `pipelined` | Remote | 120,000 | 34, 39, 39 | 122, 223, 381 | 102, 315, 819 |
| `pipelined` | Remote | 180,000 | 52 | 1,769, with 0.6% unsent | |
| `interactive` | Local | 60,000 | 47, 50, 53 | 147, 240, 244 | 193, 352, 795 |
| `read-committed` | Local | 60,000 | 49, 61, 71 | 119, 182, 389 | |
| `interactive` | Remote | 60,000 | 86 | 344 | 688 |
| `in-flight`, which is load B | Local | 60,000 | 67 | 205 | 156 |

Load B's latency excludes the pause, and the transfers that met a conflict. A program that only exchanges the messages of the second row had a
p99 of 56 to 162 ms on its client machines.

### Hot accounts

Pipelined, remote clients at 60,000/s. Every run sustained that rate.

| Load | p50 | p99 | 67159d07, one run |
|---|---|---|---|
| `zipf`: all accounts drawn from Zipf 0.99 | 41, 61, 58 | 104, 184, 201 | Not sustained: 31,000/s |
| `fees`: every transfer also credits one of 10 fee and one of 10 shared accounts | 69, 113, 109 | 103, 3,015, 266 | Did not finish |
| `merchant`: 10,000 more transfers/s into one account | 102, 101, 74 | 975, 244, 158 | |
| The other transfers of `merchant` | 34, 39, 32 | 606, 105, 80 | |
