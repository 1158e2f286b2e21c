# Lock inversions of whole transactions

## Problem

A whole transaction sends its statements to their groups together. If it cannot be [ordered](ordered-locks.md), because it has read without a lock or has not sent its last request,
it waited for its hot rows in any order. Transfers that all update a fee account and then a shared account deadlocked 30 to 70 times a second, and each cycle stopped every queue for 10 to 100 ms.
A victim's retry reserved its second row before it locked its first, which formed the next cycle.

## Decision

**No whole attempt waits in one request while another transaction waits for the row of a later request.** Every lasting wait then follows the order of the statements, as in PostgreSQL.

- The attempt fails at once, and the coordinator's ordinary retry runs it with a sequential `LockOrder`. That needs no new way to undo a request.
- With `kSequentialClaims` a request follows the claims of the earlier ones, so the transaction can still be ordered and pass its rows on. Otherwise every transfer that met a slow one would become slow itself, and that state would last.
- With `kSequentialLocks` it follows their locks. That is for a transaction that has to give its claims up.
- A primary tells a whole transaction when it waits outside a trial, and once when another waits for it. These reports need cluster version 5.

- The locking requests of a statement that scans all groups have one number and leave together, because the statement gives its rows no order.

`tests/models/request_order.py` has a counterexample for each part.

## Options

| Option | Verdict |
|---|---|
| Lock the groups in the order of their numbers | Not built. It deadlocks with a function or an interactive transaction that follows the application's order |
| Give a transaction that cannot be ordered a timestamp too | Not built. It may wait for further locks, and no probe sees the wait for an earlier claim |
| Fail an attempt whenever it waits and a later group has reported a trial | Built first, without the reports. A claim briefly waits for an ordered run, so healthy traffic had retries, and three simulations that allow none failed |
| Send the pipelined statements of an interactive transaction one at a time | Not built. A driver's batch would take a round trip per statement, also without contention |
| Roll those statements back at a probe, and send them again | Built, and removed because it [lost rows](bugs/hot_rows/withdrawn_bulk_insert_loses_rows.md) |
| Let every attempt with an outdated read keep its rows | As before. A first attempt of `UPDATE ... WHERE id IN (...)` fails at its first response, so its retry had only some rows, and it still deadlocked 27 times a second in the simulator |

## Cost

A transfer that cannot be ordered runs once more, and holds each of its hot rows for two more round trips.

So does a transaction with a scan and another statement, or with many locks, which loses the work of that attempt.
Three alternating model-run measurements at a load average above 60, in which a loss of 20% would not show. That build still rolled pipelines back, which whole transactions did not use:

| | d0d242a9 | With the rule for scans |
|---|---|---|
| Transfers/s of 200 clients | 7,027, 7,056, 6,097 | 6,937, 5,890, 6,583 |
| The same after a scanning `UPDATE` | 799, 970, 750 | 782, 712, 687 |

Commits/s of 600 clients with `stress_load_support`'s transfers, on 4 groups and builds with `-O1`. Three alternating model-run measurements of 3 s, while the machine's load average fell from about 32 to 23, so a loss of a few percent would not show:

| Transfer | 78f3819f | With the rule |
|---|---|---|
| Two hot accounts | 21,324, 33,419, 34,831 | 21,425, 31,529, 29,414 |
| One hot account, then a `bigserial` entry | 3,777, 4,657, 5,666 | 2,472, 4,594, 5,364 |
| A `SELECT`, then one hot account | 3,616, 4,002, 4,672 | 2,263, 4,372, 4,456 |
| Two hot accounts, then a `bigserial` entry | 173, 179, 73 | 2,046, 3,395, 3,218 |

With 30 clients that move money in both directions among 3 and 20 accounts, and then insert such an entry, one run gave 78 and 489 before, and 72 and 473 with the rule.

## Limits

- Transactions that lock hot rows in opposite orders still deadlock, and each cycle waits for a probe.
- The groups of a scan, the pipelined statements of an interactive transaction, and [the requests after the 32nd](bugs/hot_rows/requests_after_the_32nd_deadlock_in_one_order.md) of a sequential attempt still lock in parallel. A probe ends their cycles.
- A client's retry reserves the rows of its conflicts before its first statement, which can close a cycle too.
- A transaction that fails this way draws its sequence values again, and starts its `lock_timeout` again.
