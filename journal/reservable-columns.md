# Reservable columns

An interactive transaction held a hot row through its client's round trips and its whole commit. With round trips of 2 ms, ten fee accounts cut the throughput to 0.07 of the load without fees.
Increments of a declared column now share the row. `src/datanode/increments.md` describes the protocol, and `tests/models/increment_locks.py` models it, with a counterexample for each rule.

## Where an increment becomes a row

| Option | What it has to meet | Decision |
|---|---|---|
| The data node adds the increments to the newest row at `Prepare`, and the transaction joins the row's chain | The lock table and the chains. The log, the indexes, the change feed, bucket moves and the archive see only whole rows | Chosen |
| Log deltas, and resolve them on the data node | The overlay, scans, write-back, the change feed, bucket exports and the archive | Rejected: each of them would have to resolve deltas |
| The coordinator replays the increments at `COMMIT`, through the order and run steps of a one-shot transaction | The machinery of one-shot transactions | Rejected: one more round trip |
| Chains without an order, whose cycles commit together | The manager and the change feed | Rejected: a row's versions would not follow the commit order |
| An exclusive lock, taken only at `COMMIT` | Nothing | Rejected: about 110 commits/s for each row, by estimate |
| Increment locks only on rows that are measured as hot | Nothing more | Rejected: whether an increment is a mutex would depend on the load |

## Admission

An increment is admitted if its statement succeeds at every corner of the range that the undecided increments span, and their conditions still hold with it. The corners suffice because the planner accepts only convex conditions.
Every other case takes the exclusive lock and runs the ordinary plan, so no increment is refused because of another one that later rolls back.

## Measurements

All ran on 12 or 16 reserved cores of an otherwise busy machine. The first three rows use 256 interactive clients at READ COMMITTED, and round trips of 2 ms.
Their "before" is 0.5.0 and the last build without increments. Their "after" is three builds of this work, the last of which is the final one, so the runs did not alternate strictly.

| Load | Before | After |
|---|---|---|
| No fee account, transactions/s | 8,955, 8,835 | 9,084, 8,544, 8,485, 9,018, with the declaration |
| Ten fee accounts | 800, 823 | 7,202, 7,272, 6,361, 7,057 |
| Zipf 0.99 | 760, 736 | 2,600, 2,553, 2,546, 2,412 |
| Server CPU per commit in µs, without a declaration or a hot row, alternating | 834, 839, 825 | 830, 847, 823 |

With 64 clients, a million accounts and no delay, `skewed_accounts.py --reservable` measured 9,742, 6,951 and 7,918 transactions/s, and PostgreSQL 9,120, 7,982 and 8,217. That misses the target of 1.5 times.
Later, on an idle machine with 32 cores: 8,027, 7,789 and 9,522 against 7,160, 6,915 and 7,842, so 1.12 to 1.21 times, with a p99 of 54 to 69 ms against 248 to 279.
On 12 cores, the same clients reach only 13,031 without skew, and 8,915 with it. The transactions that lock the top row with `FOR UPDATE` (2%, about 3.4 ms each) exclude increments, and an increment that waits for a second row blocks them on its first.

## What failed

- The SQL simulation found, in 1 to 2% of its seeds, an increment that bypassed a chain member which had upgraded its lock and assigned the column. It has a regression test.
- At first, a one-shot transaction never took increment locks. It then waited for all interactive holders, and blocked the later ones. A function that reads between its updates committed 42 transactions/s on one row; restarted with increment locks, it commits 1,938/s (128 clients, round trips of 2 ms, one run).
- Serving all queued `FOR UPDATE` requests before the next batch of increments gained 3% in a discrete-event model with 64 clients, and nothing measurable on real processes. The order of age already groups them.
- On 32 cores, `skewed_accounts.py`'s load ran at 7,200 to 9,100/s with each of these, and at 8,300/s without: no pacing of batches; urgent commits from one waiter on, or for every hot row; and ordered prepares only for rows with 100 or 1,000 requests/s.
  Those were single runs of 3 s, without the 7 that fell to 1,900 to 6,200/s, probably because the host withheld CPU time. None was kept.

## What stands in the way

- Under Zipf 0.99, 1.75% of the transactions lock the top row `FOR UPDATE`. At 3.4 ms each, 1.5 times PostgreSQL's rate would keep it locked for 70% of the time, before any increment. Only a shorter commit helps.
- A transfer with a fee has two more statements than one without, and prepares its contended group after the others have voted. By the count of round trips, that bounds the ratio at 0.8 to 0.86.
- `RETURNING`, `coalesce(column, 0) + 1` and tables with row-level update triggers take the exclusive lock.
- An admission evaluates the condition of each holder that has one, so its cost grows with the conditional debits in flight on that row.

## Independent test (model-run)

A model that had not written the code read it and ran these with scripts of its own, which are not in the repository. It found no fault.

| Test | Size | Oracle |
|---|---|---|
| Histories of transfers on 6 hot rows, 3 of them near zero. Four had kills, pauses and switchovers, three of those a resize, and five had DDL | 9 runs, 90 to 300 clients, 130,000 acknowledged commits | Each acknowledged and refused transfer against the ledger, and the total in each snapshot. In 8 runs each old and new row of the change feed, and in one a standby cluster |
| One session with savepoints, cursors, triggers, cascades, `MERGE`, `ON CONFLICT`, partitions and DDL | 216 seeds, 32,000 statements, 6,000 increments | The results and the change feed of an undeclared table |
| Up to three open increments under random types, domains, constraints and conditions | 534 schemas, 1,949 groups of two or three admitted together | Each order succeeds on an undeclared table, and the final rows are equal |
| Random lock orders and modes, pipelines and large transactions, without `lock_timeout` | 31,000 commits | Exact balances, and no transaction over 6 s |
| `RandomIncrementTest` | Seeds 7000 to 7239 of its three tests | Its checker |

Not tested: network partitions between real processes, and the promotion of a standby cluster.
