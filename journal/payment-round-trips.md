# The round trips of ordinary payments

## Problem

Only the wallet's pipeline took the minimum of one round trip to the groups and one to the manager. A foreign key, a global index or a `serial`
column each added round trips while the accounts were locked.

`RoundTripTest` delays only the coordinator's packets, so a latency is a whole number of round trips, commit included. It uses 16 groups.

| Shape | Whole, before | With change 1 | With all | Interactive, before | With all | Whole at READ COMMITTED, with all |
|---|---|---|---|---|---|---|
| `Wallet` | 2 | 2 | 2 | 5 | 5 | 2 |
| `MultiRowInsertFirst` | 3 | 2 | 2 | 5 | 5 | 2 |
| `IndependentWithQueries` | 4 | 4 | 4 | 5 | 5 | 4 |
| `DependentWithQueries` | 5 | 5 | 5 | 6 | 6 | 5 |
| `GlobalUniqueKey` | 3 | 2 | 2 | 6 | 6 | 2 |
| `IdempotencyKey` | 4 | 3 | 3 | 7 | 7 | 3 |
| `ForeignKeys` | 3 | 2 | 2 | 6 | 6 | 2 |
| `SequencesFirst` | 8 | 7 | 6 | 9 | 8 | 9 |
| `SequencesLast` | 7 | 7 | 7 | 7 | 7 | 9 |
| `FeeSubquery` | 6 | 4 | 4 | 7 | 7 | 7 |
| `FeeInInsert` | 5 | 5 | 5 | 5 | 5 | 6 |
| `FeeJoin` | 4 | 3 | 3 | 6 | 6 | 6 |
| `UpdatesByGlobalKey` | 7 | 6 | 5 | 7 | 5 | 6 |
| `ReadByGlobalKey` | 3 | 3 | 2 | 3 | 2 | 2 |
| `Reads` | 3 | 3 | 3 | 3 | 3 | 4 |

## Each change by itself

| | Change | Gain in round trips |
|---|---|---|
| 1 | A statement starts when its predecessor has sent its last request, instead of by a static pattern | One for a multi-row insert, a global index, a foreign key or an idempotency key |
| 2 | Entries of global unique indexes are guessed from a cache, and the row confirms the guess | One, and two messages, for each look-up that hits |
| 3 | The constant rows of a statement reserve their sequence values in one block | One for two rows |

Throughput is not established. These are alternating pgbench runs of 3 s with 5,000 accounts, on 3 groups and 4 cores of an overloaded machine, in transactions/s.
The binary with change 2 also had unrelated changes to the links and the planner, and its cache was warm.

| Workload | Change | Before | After |
|---|---|---|---|
| A pipeline with two foreign keys and a global key, 4 clients | 1 | 2,884; 2,589; 1,942 | 2,953; 3,433; 2,111 |
| `profile.pgbench`, 16 clients | 2 | 17,404; 20,029; 12,289 | 21,998; 18,894; 16,374 |
| `pay.pgbench`, 16 clients | 2 | 3,111; 2,395; 1,826 | 2,410; 3,345; 1,755 |

## Differences from f3ce196b

That tree created all executions of a pipeline at once, and a `StatementPipeline` ordered them. Here the session starts the next statement while it awaits
the current result. So each statement checks its plan, privileges and snapshot only after its predecessor's last request, and at most one is sending.
Awaiting every last request within the first statement would be simpler, but its `statement_timeout` would cover the whole pipeline, and its error would wait
for the locks of later statements.

That tree also trusted a guess under a provisional snapshot, and ran the transaction again if it was wrong. Here a guess is always awaited, under a current
snapshot. That costs `UpdatesByGlobalKey` three round trips, and needs no exception in `SnapshotValidity`. Partial indexes and the steps of foreign keys do not guess.
An outdated guess costs one round trip, and makes the statement depend on the group of the key's former row.

## Not ported

The figures are those of f3ce196b.

| Mechanism | Its gain | What it needs |
|---|---|---|
| Sequence values of a whole pipeline at once | 6 or 7 to 3 | A value must follow the earlier row locks and table locks. Under a provisional snapshot, a later `UPDATE` without a match repeats the transaction, which leaves a gap that PostgreSQL does not have |
| Reads of rarely written tables without a snapshot | Fee shapes to 2 or 3 | The manager must tell a foreign key check from a write, and a response must name the table of its unlocked read |
| Independent `WITH` queries overlap | One each | An order with the insertion steps, which did not exist then |
| Requests held until the end of the turn | No round trip; 8 to 6 packets | A change to the data protocol |

## Wrong guesses

The first run of `RoundTripTest` failed a check in `SnapshotValidity`. That was no bug: the sources had changed during the build.
