# Urgent commits for the holders of hot rows

## Problem

Without [handovers](lock-handovers.md), interactive clients under Zipf 0.99 get 3,400 transactions/s on one machine, and 8,000 from PostgreSQL. 5.8% of the transactions lock the busiest of a million
accounts, so PostgreSQL's rate needs a hold time of 2.1 ms. Ours was about 5 ms.

## Method

32 idle cores with one disk, 4 groups, 2 coordinators, TLS, the report repeating, READ COMMITTED, 64 clients, the stored data verified. 1bed313f has the switches and `benchmarks/knobs.py`; its merge discards its changes.
Each series had three rounds of 2 s for each case, in random order and without a warm-up. Runs differ by up to 10%, so the steps' times are the better guide.

## One hold

Means over the holders with 16 waiters, in ms; the median run.

| | Grant to `COMMIT` | Rest of the prepare | Decision | Transactions/s |
|---|--:|--:|--:|---|
| Before | 1.36 | 0.72 | 2.78 | 3,602, 3,701, 3,254 |
| Members poll, by itself | 1.19 | 0.69 | 2.51 | 4,112, 3,896, 3,611 |
| No batch pacing at all | 1.43 | 0.73 | 1.96 | 4,465, 4,498, 4,060 |
| Urgent batches skip the pacing, by itself | 1.45 | 0.75 | 1.89 | 4,461, 4,142, 4,407 |
| Both (chosen; second series) | 1.15 | 0.70 | 1.59 | 5,042, 4,824, 4,854 |

[The pacer](one-machine-tail.md#pacing-the-batches) assumes that clients who wait for their commits shrink its interval. Here the other transactions keep the managers' log busy, and the waiters send nothing.
A data member's flush took 0.58 ms, and a manager's two took 1.0 ms. Data logs were hardly paced.

Three waiters make a transaction urgent. Thresholds of 1, 3 and 8 could not be told apart, and 1 would also apply to the chance conflicts of a high uniform load, which needs the pacing.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Start an urgent batch before the previous one has committed | 0.1 ms, within the noise | Under 5% |
| The holder's coordinator loop polls | None beyond the noise | |
| The managers' flush threads poll | None in two of three runs | |
| The second standby gets a batch only after its commit | None beyond the noise | |
| No confirmation of statements, as an upper bound | 0.14 ms, 1 to 7% | Wrong after a failover |
| The managers start no other batch for 3 ms after an urgent one | None beyond the noise | That batch starts just before the next urgent one |
| The same for 6 ms | 6 to 14% | All other commits then wait for the hot row's next one. With the data logs too, 16 clients got 2,983 to 3,392/s, against 3,923 to 4,405/s without it in the first series |
| All logs keep 6 ms between other batches | 17% without polling | Adds up to 12 ms to every other commit |

Not built:

- **The outcome straight to the primary, or the waiter's statement computed beforehand.** The three steps above add up to the hold time within the noise, so little is left to gain on one machine.
- **A prepare behind every write.** The last one is already predicted, and it is the one that `COMMIT` waits for.
- **The votes beside the managers' record** would save 0.7 ms, but [loses the evidence for a damaged frame](conditional-commits.md).

## Result

`benchmarks/skewed_accounts.py --accounts 1000000 --warmup 1 --duration 3`, in alternation on one such machine. Transactions/s; every check passed.

| | 4d7c2a64 | 86edb1e8 |
|---|---|---|
| READ COMMITTED, 16 clients (PostgreSQL: 7,990, 8,461, 7,840) | 3,440, 3,290, 3,342 | 3,744, 4,077, 3,966 |
| 64 clients | 3,217, 3,453, 3,466 | 4,899, 5,367, 5,146 |
| 1,000 clients | 3,111, 3,368, 3,385 | 3,765, 4,834, 4,562 |
| Snapshot isolation, 64 clients | 3,014, 2,779, 3,040 | 4,393, 4,522, 4,388 |
| `tpcc`, 8 warehouses, 128 clients, 4 s without TLS | 3,314, 3,334, 3,354 | 4,756, 4,668, 4,639 |
| Its server CPU per transaction, ms | 2.76, 2.85, 2.77 | 2.97, 2.96, 3.01 |
| Load A at 50,000/s: transfer p99, ms | 28, 24, 30 | 26, 25, 28 |
| The same with 50 hot accounts | 1,024, 332, 377 | 164, 236, 186 |

**The target is missed: 0.64 times PostgreSQL's rate.** The three flushes in sequence take 1.6 ms, and the client's remaining statements 1.1 ms, so even without any queueing the bound is about 6,400/s.
Polling costs about three more cores in the Zipf runs.

After these runs, the simulation's test showed that the early prepare of a group's last statement leaves before the response that reports the queue. The primary now checks the queue itself; that was not timed.
Groups on separate machines are not paced, and a polling deadline stays on its host, so little changes there. That was not measured either.
