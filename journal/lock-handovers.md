# Handing a hot row over at COMMIT

**[Removed](#removal).** b4b88a93 added it, 904e18fb has its last version, and f8230094 removed it.

## Problem

The commit is [two thirds](interactive-hot-rows.md) of the time for which an interactive client holds a hot row, and that time sets the throughput under Zipf 0.99.

## Options

Only the last was built. The others' gains are estimates.

| Option | Verdict |
|---|---|
| Concurrent increments | Two transactions that increment a row and then read anything must both upgrade, so a client that uses the row as a mutex gets a new `40P01` |
| Join the chains of whole transactions | A predecessor's cancellation, timeout or coordinator crash would become the successor's `40001` |
| Answer the successor at once, but withhold its vote until the predecessor's outcome | Local to the data node, but the decisions stay serial: about 1.5 times |
| Log one value for each combination of outcomes | No second vote, but the replicated state machine and the stored prepares would have to resolve them |
| Keep those values in the primary's memory, and vote again after an abort | Chosen at first. The invariants are in `src/datanode/README.md` of 904e18fb |

The planner marks nothing: the primary runs the fragment on each of up to 64 possible versions and compares the results.

At first, a locking read also continued at once if no earlier holder had written the row. Only a change of the lock mode then waited for a commit, so the lock table served up to 16 waiters of one mode in a row.
Both [were removed](#locking-reads-wait).

## Measurements of the first version

`benchmarks/skewed_accounts.py --accounts 1000000 --warmup 1 --duration 3 --isolation read-committed` at e3765e64, on 32 idle cores. Transactions/s of three runs; every check passed.

| Clients | Handovers in order of age | With batches of one mode |
|---|---|---|
| 16 | | 3,966, 3,865, 4,061 |
| 64 | 7,389, 7,620, 6,565 | 10,949, 11,061, 11,112 |
| 1,000 | | 11,459, 10,564, 10,227 |

Neither PostgreSQL nor the previous version ran on that machine. An earlier comparison there, with pgbench and an exponent of 1.001, gave PostgreSQL 8,499.

On four overloaded cores with 100,000 accounts and 64 clients: 1,516 and 1,334 before, 2,209 and 1,866 after, and 2,745 and 2,084 for PostgreSQL.

## Locking reads wait

An application can use `SELECT ... FOR UPDATE` as a mutex, and read on another connection. In such a recorded history, 6 of 337 holders missed the previous one's commit. PostgreSQL and 67159d07 never do.
Since e6869fc6 only an update returns early. That costs almost half of the throughput, because a third of the wallet's row locks are such reads, and each now waits for a whole commit.

The same benchmark on 32 idle cores, in alternation. Transactions/s of three runs, and the range of the transfers' p99 with 64 clients; every check passed.

| | 16 clients | 64 clients | p99 in ms |
|---|---|---|---|
| Early locking reads, with batches (aefb0898) | 3,680, 3,873, 3,757 | 10,446, 10,677, 10,858 | 46-49 |
| Locking reads wait, with batches (e6869fc6) | 3,897, 3,857, 3,478 | 5,312, 6,165, 5,992 | 131-164 |
| Locking reads wait, in order of age (chosen) | 3,865, 3,824, 3,850 | 5,536, 6,085, 6,023 | 108-128 |
| PostgreSQL 15 | 7,824, 7,322, 8,496 | 7,406, 6,737, 7,775 | 236-266 |

The batches no longer gain anything. Neither 1,000 clients nor a version without handovers was measured there.

## Costs and limits

- A client that has updated a row can miss the previous holder's commit on *another* connection. Its own transaction cannot.
- The snapshot of such an update precedes the transaction's next read without locks, but not its next locking statement. Both history checkers first assumed that it does. One recorded history then had a cycle:
  after the update, a transaction locked a second row and rolled that back, and the row's next writer committed before the first row's earlier holder.
- The client's remaining round trips are still serial. A client that stalls before `COMMIT` still blocks its rows.
- A holder that has not waited hands nothing over, so a row that is only sometimes busy gains little. Snapshot isolation gains nothing.
- With 16 clients the rate is much lower. The cause was not traced.

## What went wrong

The new clients of the simulation exposed an older fault in about 1.5% of the seeds. DDL waited for a writer in a hot row's queue, and each READ COMMITTED transaction ahead of that one got the row,
waited 1 s for the table and was aborted. Such writers now go to the head of the queue. That left 5 failures in 1,200 seeds, so the holders of table locks go there too.
The rest needed [priority inheritance](bugs/row_locks/ddl_behind_hot_row_queue_stalls_writers.md).

## Removal

The first cost above weakened P4: a client that uses an `UPDATE` as a mutex could miss the previous holder's commit on another connection, which happens neither in PostgreSQL nor in 67159d07.
`test_holder_of_an_updated_row_sees_the_previous_commit_on_another_connection` fails on 904e18fb within its first ten holders. No throughput justifies that, so the mechanism is gone.
The priority of table locks stays, and so do the simulation's clients and delayed commits.
