# Several contended rows in one transaction

## Problem

A [chained commit](whole-transactions.md) passed only its hottest row on at once, and held its other hot rows for about two round trips. With 10 fee and 10 shared accounts,
67159d07 carried about 600 transactions/s on one machine, against about 100,000 without them.

## Decision

Groups agree on an order, as in Skeen's atomic multicast, and each passes its rows on at the prepare. The [architecture](../docs/architecture.md#hot-rows) has the rules, and
`tests/models/ordered_locks.py` a counterexample for each. Agreement alone is not enough: a transaction that has passed a lock on must neither wait nor fail, because its abort takes
all later holders with it. Hence the trial, which finds the rows and predicts the result, and the claims, which keep other kinds of holders out.

The design is that of f3ce196b, whose `journal/ordered-locks.md` has the rejected options (coordinator timestamps, a sequencer, commutative increments) and the gain of each step.
Those steps were not measured again. The port (45c74c04) differs:

| In f3ce196b | Here | Why |
|---|---|---|
| A failed transaction releases all its rows, and only the dry run makes its results consistent | It releases only the rows whose next holder inherits its predecessors, and then aborts. The dry run only saves time, and stops after four | [That invariant](bugs/transactions/failed_chain_member_releases_locks.md) stays in one function of the data node. A decline with several hot rows holds them for a round trip |
| An abort removes its dependents at once | Their chains close, and ordered claims wait until they have drained | The same invariant |
| The final request asks for a proposal with the trial's report | `RequestTimestamp` follows the final request | Requests are not held back until it is known which are final. One message now serves early and late proposals |
| The wait for earlier claims ignores `lock_timeout` | It applies | A paused coordinator's proposal stops a row for 2 s |
| A later request's wait in a trial delays an earlier one's error | The trial stops | PostgreSQL reports that error at once |
| An interactive writer that a chain member would fail waits only for that member | Not ported | It is independent of the order |

## Measurements

`bench wallet --connections 1000`, 1 million accounts, 4 groups, 2 coordinators, 32 cores, three alternating runs of 5 s. Every check passed. The machine was a disturbed VM: its CPUs waited
for the host for 93, 60 and 269 s in the runs of 67159d07, and for 279, 344 and 280 s in those of 45c74c04. So only the third run of 67159d07 is comparable, and the first row is the only firm result.

| Options | 67159d07 | 45c74c04 |
|---|---|---|
| `--pipeline --fee-accounts 10 --shared-accounts 10`, transactions/s | 612, 589, 491 | 36,928, 35,122, 33,031 |
| `--pipeline --zipf 0.99` | 79,439, 81,728, 37,531 | 44,605, 31,980, 25,315 |
| `--pipeline --rate 10000 --merchant-rate 30000 --merchant-connections 500`, merchant transfers/s | 8,048, 15,739, 10,775 | 13,013, 12,824, 12,510 |
| `--pipeline` | 113,459, 87,667, 15,954 | 35,198, 32,596, 44,892 |
| None | 59,646, 69,363, 33,031 | 31,247, 22,001, 29,166 |

On four busy cores (2 groups, `--pipeline`, 200 connections), a plain transaction took 100, 125 and 79 us of server CPU in 67159d07, 117, 124 and 112 in the parent of 45c74c04, and 121, 86 and 79 in 45c74c04.
That excludes a large cost, but not one of a few percent.

`contention_benchmark --accounts 50000 --duration 1 --hold-rate 0`, seed 1, offers 4,500 transfers/s. Transfer p50 / p99 in ms, or the rate if it fell behind:

| Options | Parent of 45c74c04 | 45c74c04 |
|---|---|---|
| `--fee-accounts 10 10` | 87/s | 40 / 59, or 40 / 62 with 5% declines |
| `--zipf 0.99` | 27 / 61 | 27 / 52 |
| `--zipf 0.99 --transfer-failure-percent 5` | 29 / 135 | 27 / 52 |
| `--merchant-rate 2000 --merchant-failure-percent 5`, the merchant's | 32 / 53 | 32 / 54 |
| `--hot-accounts 60` | 22 / 43 | 22 / 45 |
| `--hot-accounts 60 --interactive-percent 50` | 36 / 153 | 36 / 167 |
| `--zipf 0.7 --interactive-percent 10` | 23 / 217; p99 of seeds 2 to 5: 266, 103, 151, 100 | 23 / 397; 323, 125, 239, 105 |
| `--zipf 0.99 --interactive-percent 1` | 2,718/s | 2,862/s |

## What went wrong

- One DDL commit stalled three hot rows for 1.3 s. It failed all their transactions, and each retry kept its locks until its commit. The first retry of an ordered transaction now stays ordered.
- A paused request never resumed after a request to another group had timed out in its link's queue, because only the end of a sent request scheduled the next step. One seed in about 4,000 found it.
- Foreign key checks and `FOR UPDATE` on five hot rows stopped all commits, without any fault. A model-run test on real processes found it; neither simulation has that mix. A younger transaction formed the same
  cycle in every attempt. Only first attempts now have their claims revoked, so a retry becomes a deadlock's victim and reserves the row. That ends the stall, but no simulated schedule reproduced it,
  so the exact interleaving is inferred.
- That rule then stalled three hot rows for 1.3 s. The oldest transaction had reserved one row, and waited for 20 retries' claims on another, of which each probe ended only one per 100 ms.
  A transaction now accepts eight revocations. In 40 seeds of `TransactionThatLocksOneGroupAtATimeKeepsTheOrder`, the fewest commits rose from 135 to 1,575, and the median from 1,280 to 1,840. With two, the fewest were 236.
- `INSERT ... ON CONFLICT DO NOTHING` left the chain: its trial read the undecided row, and then probed it with a shared lock. The restart that prevents this had looked redundant.

## Limits

- An interactive transaction or a reservation drains the chains of its rows, and now also waits for their claims. See the last three rows above.
  Counting a row as hot from 32 requests/s, not 8, gave 266, 311, 119 and 208 ms there (seeds 1 to 4), and 56 instead of 52 ms with `--zipf 0.99`. It is still 8.
- Resetting one coordinator's links with `--fee-accounts 10 10` costs 1,072 retries, and latencies of up to 0.9 s.
- A transaction that queues for an overloaded row holds its other locks. The queue would have to come before its first lock. Not built.
