# Several contended rows in one transaction

## Problem

A [chained commit](whole-transactions.md) passed only its hottest row on at once, and held its other hot rows for about two round trips. On the reference layout,
`--zipf 0.99` and `--fee-accounts 200 --shared-accounts 50` carried 40,000 of 60,000/s. `contention_benchmark` had hidden that with a fast, even network. With a tail
(one message in 200 is up to 16 ms late) and one slow coordinator of eight, it showed the same.

## Decision

Groups agree on an order, as in Skeen's atomic multicast, and each passes its rows on at the prepare. The [architecture](../docs/architecture.md#hot-rows) has the rules, and
`tests/models/ordered_locks.py` a counterexample for each. Agreement alone is not enough: a transaction that has passed a lock on must neither wait nor fail, because its abort takes
all later holders with it, on every row that they touch. Hence the trial, which finds the rows and predicts the result, and the claims, which keep other kinds of holders out.

| Option | Verdict |
|---|---|
| A coordinator's timestamp, with a retry for late arrivals | Not built. A late arrival has passed its other rows on already, and the tail makes several percent late |
| A sequencer | Not built. It costs the same round trip, on one node |
| Commutative increments | Not built. Versions would have to be summed per snapshot, and `RETURNING` and `CHECK` need an order anyway |
| Drop the order by contention level altogether | Kept for transactions that have not sent their last statement: they may need any further lock |

## Measurements

Simulated, seed 1, `--groups 64 --transfer-rate 18000 --hold-rate 18000 --connections 5000 --hot-accounts 1000 --accounts 2000000 --duration 1`. Transfer p50 / p99 in ms,
which is 22 / 40 without contention:

| Options | Before | Trials and agreement (3b0b0e8) |
|---|---|---|
| `--zipf 0.99` | 7,030/s | 29 / 63 |
| `--fee-accounts 200 50` | 225 / 532 | 41 / 69 |
| `--fee-accounts 10 10` | 72/s | 55 / 91 |

The reference layout then sustained all three: 40 / 83, 71 / 123 and 86 / 160, on machines where the plain load had 34 / 65 and 29 / 59. The simulator matches that plain load (31 / 62) with
`--groups 64 --transfer-rate 18000 --hold-rate 0 --connections 3000 --hot-accounts 700 --duration 0.7 --round-trip-us 6000 --slow-coordinator-delay-us 6000`:

| Change, each on top of the last | `--fee-accounts 200 50` | `10 10` | `--zipf 0.99` |
|---|---|---|---|
| None | 56 / 103 | 71 / 133 | |
| The report carries a proposal, dated to the link's usual time of agreement | 48 / 96 | 64 / 127 | 42 / 86 |
| An ordered transaction also passes on its uncontended locks (d6f9185) | 48 / 71 | 65 / 92 | 41 / 77 |

Wrong guess: that the p99 was the extra round trips. It was the 2% of transfers that waited for an ordinary account, which an ordered transaction held until its commit.

**One row** stopped at 6,400/s, or 14,000/s, depending on the seed. Raising the chain's limit changed nothing. The cause was the simulator's storage: a row cache of a few hundred bytes, and a store that
misses every third read, each of which held the row for a worker's round trip. Without those misses, one row carries 30,000/s at 48 / 74. Real processes are bound by the primary's one thread: 15,300 to 18,000/s on the reference layout (11,200/s at 3b0b0e8, when a trial ran its fragment twice), and
[20,700/s](../docs/performance.md#one-hot-account) on one machine.

## What went wrong

- With 5% declines the rate fell from 9,000 to 3,400/s. A cancelled request gave up its claim but not its lock, so the next transaction failed after it had passed other rows on.
- One abort did not die out: new transactions joined a doomed chain on one group as fast as its members were aborted on another. A group now makes no proposals for the lifetime of the
  last chain member that it aborted. Resetting one coordinator's links at 9,000/s then cost 390 retries, and at most 550 ms.
- While two rows drained for exclusive waiters, many transactions held a claim on one and waited for the other, and probes end one cycle at a time. A waiter now revokes such claims.
- Bursts of transfers in the SQL simulation found a wrong answer whose cause predates this design. A failed transaction gave each hot row up at once, so its error could come from before one commit and its
  earlier results from after a later one. It now repeats as a dry run under one snapshot (7b62c45). Keeping it in the chains until its abort would have cost three round trips per decline.

## Limits

- The first decline of a nearly empty account is a misprediction. If its payments have other hot rows, the aborts stall those for up to a second, and again after 10 s without a misprediction.
- An interactive transaction or a reservation drains the chains of its rows. With Zipf 0.99 at 9,000/s, 1% of interactive transfers cut the rate to 3,600/s.
- A transaction that queues for an overloaded row holds its other locks. With 2,000 connections on one row, the row kept its rate, but the other transfers' p99 rose from 8 to about 110 ms.
  On the reference layout it rose from 50 to 213 ms with 4,000 connections, which is the time in the row's queue. The simulator, where CPU time is free, shows the same, and more so with
  fewer accounts, so those locks are the cause. The queue would have to come before a transaction's first lock. Not built.
- In dense chains every commit waits for the slowest coordinator's votes. With one that was twice as slow, 10 + 10 fee accounts gave all coordinators its tail (117 against 50 ms).
