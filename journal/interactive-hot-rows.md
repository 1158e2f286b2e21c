# A hot row's handover at READ COMMITTED

## Problem

Under Zipf 0.99, about 6% of the wallet's transactions lock the busiest account. An interactive client holds it from its statement to its commit, so that time alone sets the throughput.

## One handover

Eight simulated clients update one account first, then another, insert two entries and commit. A packet takes 0.1 to 0.3 ms and a flush 0.45 to 1.35 ms; clients and computation take no time. Medians of three seeds, in ms:

| Step while the row is locked | Snapshot isolation | READ COMMITTED |
|---|---|---|
| Second `UPDATE` and two `INSERT`s: one round trip each | 1.4 | 1.7 |
| `COMMIT`: the rest of the last prepare, then the managers' two flushes | 4.3 | 4.1 |
| The decision reaches the group, and the next holder's result its coordinator; under snapshot isolation also a reservation and a snapshot | 1.3 | 0.5 |
| Total | 7.0 | 6.2 |

Each choice for [the statements' confirmation](read-committed.md) by itself:

| Confirmation | Total, ms |
|---|---|
| Before the statement, through the manager's log | 16.0 |
| Beside the statement, through the log | 13.2 |
| Before the statement, read without the log | 7.4 |
| Beside the statement, read without the log (chosen) | 6.2 |
| None, which is wrong after a failover | 6.0 |

The log was a surprise. A loop used the snapshot reader only while it began enough transactions to take IDs ahead of use, and one whose clients all queue on a row does not. Any request for a snapshot now enables the reader.

## Real processes

`bench wallet --zipf 0.99 --isolation ...` with TLS, 1 million accounts, 2 groups and 1 coordinator, before that change. Servers and clients shared 4 cores of a machine with a load average of 20 to 36, so
runs differ by a factor of two. Three alternating runs of 3 s; every check passed.

| Level, connections | Transactions/s | Transfer p99, ms |
|---|---|---|
| Snapshot isolation, 16 | 3,296, 4,574, 3,241 | 47, 31, 56 |
| READ COMMITTED, 16 | 3,676, 4,925, 1,785 | 29, 22, 72 |
| READ COMMITTED, 64 | 5,433, 4,501, 3,073 | 137, 184, 231 |
| READ COMMITTED, 1,000 | 3,557, 4,855, 2,026 | 3,211, 2,949, 4,784 |
| PostgreSQL 15 with two standbys, READ COMMITTED, 16 | 9,372, 4,848, 5,171 | 15, 32, 28 |
| The same, 64 | 8,170, 3,504, 4,860 | 205, 721, 336 |

No READ COMMITTED transaction was retried, against 15 to 17% of the transfers under snapshot isolation. PostgreSQL is still ahead.

## What would shorten it

The third was [built and removed](lock-handovers.md). The gains are estimates from the first table.

| Option | Bound | Obstacle |
|---|---|---|
| Send the decision and the next snapshot together | None left: the waiter already continues on the decision alone | |
| Pass the lock on when `COMMIT` arrives, and hold the successor's result until the outcome | Saves 0.4 of 6.2 ms | A predecessor's abort must undo one statement of a chain member |
| The same, but answer the successor at once | 2.2 ms per holder | The client sees an undecided version, and a predecessor's abort becomes its `40001`. Only a failover or DDL causes that abort |
| Concurrent increments | About 3 times, because a third of the wallet's locks are `FOR UPDATE`, and stay exclusive | See below |

The third is sound if the answer is the same under both outcomes. That holds for an increment without `RETURNING` whose condition does not read the changed column, and whose checks pass on both versions. It is also the first half of the fourth:

1. The planner marks `SET c = c + $1` by primary key, without `RETURNING`, where no index, foreign key or generated column uses `c`, and each check on it is a bound by a constant.
2. An increment lock admits other increments and `FOR KEY SHARE`. It records its amount, and is granted only if the committed value plus all undecided debits, and plus all undecided credits, pass the checks and fit the type. Otherwise the request takes the ordinary lock.
3. At its prepare, the transaction adds its amounts to the newest versions, as a chain member that takes its rows in the order of whole transactions. Storage, the log and snapshots then need no change. If a predecessor aborts, it prepares again.
4. A later read or lock of the row by the same transaction first upgrades the lock. Two such upgrades deadlock where PostgreSQL would not, so a statement that has once been followed by one must stop taking increment locks.

Step 4 can give an application without retries a new `40P01`. The column should therefore be declared for it.
