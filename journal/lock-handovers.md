# Handing a hot row over at COMMIT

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
| Keep those values in the primary's memory, and vote again after an abort | Chosen. The [invariants](../src/datanode/README.md#handovers) are with the data node |

The planner marks nothing: the primary runs the fragment on each of up to 64 possible versions and compares the results.

`FOR UPDATE` returns the balance, so it waits for the commits of earlier updates. In order of age, two of nine handovers pay that. The lock table therefore serves up to 16 waiters of one mode in a row.

## Measurements

`benchmarks/skewed_accounts.py --accounts 1000000 --warmup 1 --duration 3 --isolation read-committed` at e3765e64, on 32 idle cores. Transactions/s of three runs; every check passed.

| Clients | Handovers in order of age | With batches of one mode |
|---|---|---|
| 16 | | 3,966, 3,865, 4,061 |
| 64 | 7,389, 7,620, 6,565 | 10,949, 11,061, 11,112 |
| 1,000 | | 11,459, 10,564, 10,227 |

Neither PostgreSQL nor the previous version ran on that machine. An earlier comparison there, with pgbench and an exponent of 1.001, gave PostgreSQL 8,499.

On four overloaded cores with 100,000 accounts and 64 clients: 1,516 and 1,334 before, 2,209 and 1,866 after, and 2,745 and 2,084 for PostgreSQL.

## Costs and limits

- A client that has got a row can miss the previous holder's commit on *another* connection. Its own transaction cannot. The SQL simulation's checker had required each READ COMMITTED statement's snapshot to precede
  its response. It now requires that only of reads without locks, and requires each returned update of an account to have committed before the response.
- The client's remaining round trips are still serial. A client that stalls before `COMMIT` still blocks its rows.
- A holder that has not waited hands nothing over, so a row that is only sometimes busy gains little. Snapshot isolation gains nothing.
- With 16 clients the rate is much lower. The cause was not traced.

## What went wrong

The new clients of the simulation exposed an older fault in about 1.5% of the seeds. DDL waited for a writer in a hot row's queue, and each READ COMMITTED transaction ahead of that one got the row,
waited 1 s for the table and was aborted. Such writers now go to the head of the queue. That left 5 failures in 1,200 seeds, so the holders of table locks go there too.
The rest needed [priority inheritance](bugs/row_locks/ddl_behind_hot_row_queue_stalls_writers.md).
