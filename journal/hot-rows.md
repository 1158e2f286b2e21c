# Hot rows

[Deadlock detection](deadlocks.md) and [chained commits](whole-transactions.md) have since replaced wait-die and lifted the limit of one row.

## Problem

On separate machines, interactive clients at 60,000/s had not drained the backlog of a 2 s outage 32 s later, and 611 of 18 million
transactions reached the generator's timeout of 60 s ([scale-out](scale-out.md)). The suspect was the 1,000 hot accounts.

At 60,000/s each of them is locked 5.4 times a second (0.9 locks per transaction, a tenth of them hot). A transfer took 35 ms on the idle
cluster and 137 ms with all connections busy, which is the state after any outage. So a hot row goes from about 15% busy to nearly always.

## Reproducing it on one machine

The kernel has no netem. The cluster (2 groups, 2 coordinators of one loop, 400,000 accounts, in `/dev/shm`) ran in a network namespace whose
TCP packets all pass through a TUN device with 1.3 ms of delay each way; `benchmarks/replication/delayed_loopback.cc` does the same. It had 11 reserved
cores of a shared machine. `--hot-accounts` shrinks the hot set with the throughput. Closed loop, interactive, 4 s, `--transaction-timeout 5`, on 3ac5e45:

| Hot accounts | Connections | tps | Retries/s | Timed out |
|---|---|---|---|---|
| 200 | 500 | 10,432 | 265 | 0 |
| 200 | 1,500 | 17,006 | 2,655 | 3 |
| 200 | 6,000 | 14,258 | 8,078 | 493 |
| 100,000 | 6,000 | 18,572 | 105 | 0 |

Pipelined clients had it too: with 200 hot accounts one transfer took over 10 s. There were three causes.

1. **All waiters of a row fail together.** Their snapshots predate the holder's commit. They all retry, one wins, and the others wait and fail
   again. A queue of k costs k failed attempts per commit. These lengthen every round trip, and so the time for which each lock is held.
2. **An interactive retry was a new transaction**: the youngest for wait-die, and the last in the queue. The slowest client loses each time.
3. **A retry inside the coordinator reserved only the row of its last conflict.** A transfer between two busy rows reserved one and failed on the
   other, then the reverse, without end.

## Options

| Option | Verdict |
|---|---|
| Lock first and take the snapshot afterwards, for any first statement | The second of two concurrent writers would succeed where REPEATABLE READ promises 40001. Not built |
| Hold back the 40001 until the session is at the head of the queue, and reserve the row for its next transaction | The row idles through ROLLBACK, BEGIN and the client's back-off, and for a whole timeout if the client gives up. Not built |
| Report 40001 as before, and let the *next* transaction queue before it takes its snapshot | Chosen. Nothing is held for a client that does not return, and the client's round trips overlap other holders' work |
| Serve open transactions before new ones | [Admission control](admission-control.md) already does. It does not help here: no statement waits for the CPU |

The chosen design (f1e0324) keeps the position by ordering each lock queue by age. A retry reserves all rows on which it has conflicted, under
wait-die: if an older transaction holds a later row, it releases everything and starts with that one. The oldest retry therefore always proceeds.

The server cannot know that the next transaction is the retry. With a connection pool it often is not, and it would then wait for a row that it does not
need, and keep it from those who do. So it must begin with the same bytes as the failed one (a hash of up to 1 KiB), and both the wait and an unused
reservation end after 1 s. A retry that has timed out fails once more and returns with its age, so a long queue costs one attempt per waiter and second.

Reservation, snapshot and first statement are three sequential round trips, and the few percent that conflict are the interactive p99. So a *first* retry now begins
provisionally, in one round trip, and reserves only if its first statement finds the row locked or changed. `contention_benchmark --interactive-percent 100`, changed to send
first statements with Bind, gave a transfer p99 of 76, 79 and 78 ms before and 66, 70 and 69 ms after (seeds 1 to 3). With `--hot-accounts 60` it went from 499-671 to 520-606 ms,
and the retries rose from 15-17% to 22-26%.

Not covered: a retry on another connection, and one whose first statement changes, such as an insert with a new random key. They behave as before.

## Result for the hot set

The same set-up with 100 hot accounts, three alternating runs of one executable with the change switched off and on:

| Connections | Version | tps | Retries/s | Transfer p99, ms | Timed out |
|---|---|---|---|---|---|
| 1,500 | Before | 16,755, 16,010, 15,879 | 11,400-11,600 | 4,063, 4,456, 4,456 | 130, 140, 135 |
| 1,500 | After | 19,009, 19,510, 19,378 | 1,800 | 1,130, 1,130, 1,212 | 0 |
| 6,000 | Before | 13,644, 14,774, 14,202 | 23,800-27,000 | Over the timeout | 2,243, 2,383, 2,209 |
| 6,000 | After | 19,483, 19,240, 18,748 | 6,700-7,000 | 3,932, 3,867, 3,998 | 0 |

Throughput no longer falls with the number of connections. A session that waits for a row now causes no work, so the hot rows themselves limit
how many sessions are active. The p99 that remains is the queue: 19 locks a second on a row that is held for about 50 ms.

With 6,000 pipelined connections and 200 hot accounts (one pair of runs), the slowest transfer went from 6.9 to 1.8 s, at 27,896 and 26,870 tps.

After an outage (the manager group stopped for 1.5 s; open loop at 11,000/s, about half of the capacity; 130 hot accounts, 4,000 connections; one run each), the
transfer p99 of successive seconds from the resumption was 1.9, 3.0, 4.0, 4.6, 2.1 and 0.15 s before, and 2.1, 2.0, 1.2 and 0.17 s after. It is 0.15 s without a fault.

## One row

One account took only 58 pipelined transfers a second under load. **The reason is latency, not a defect of the queue.** Under snapshot isolation the next writer
needs a snapshot that includes the previous commit, so commits on one row cannot overlap or share a flush. Each waits for this chain:

| Step | Round trips |
|---|---|
| The decision reaches the row's primary, which grants the reservation | 1 |
| A snapshot is read from the manager | 1 |
| The statements, and the prepare's replication | 2 and a flush |
| The prepare of the other group | 2 and a flush |
| The commit, and its replication | 2 and a flush |

The maximum is therefore about one over the latency of a pipelined transfer, and 58/s means 17 ms on busy event loops. Early prepares (05252c9) have since
removed the fourth step. e752f57 removes the second when it can: the grant names the version of the group's latest commit, and if the loop's mirror already has
it, and a batch has been answered since the retry began, the mirror's snapshot is used. By itself that gained little: 143 to 147/s and 141 to 146/s in two pairs. (The third pair is
invalid, because another of my scripts stopped its cluster.)

2 groups, 2 coordinators of 2 loops, a million accounts, on disk, 11 reserved cores of a shared machine, beside load A at 12,000/s on 500 connections:

| `--merchant-rate 5000` | Merchant transfers/s |
|---|---|
| 3ac5e45, alternating with the next row | 163, 159, 171 |
| 9a3d475 | 230, 219, 286 |
| The same with 4 and with 256 merchant connections, in place of 16 | 279 and 270 |
| e752f57 without other load | 462 |
| e752f57 with a round trip of 2.6 ms, in `/dev/shm`, beside 3,000/s | 35 |

The other transfers' p99 without and with `--merchant-rate 50`, in alternation: 39 and 55, 23 and 14, 14 and 12 ms. An earlier series had 84 and 51, 26 and 70, 46 and
30 ms. No effect shows, but the shared machine's noise would hide a small one.

On an otherwise idle machine with 32 cores (cc41504; 4 groups, 2 coordinators, 4 million accounts, load A at 60,000/s on 1,000 connections):

| | Result |
|---|---|
| Other transfers' p99 without a merchant | 60, 49, 50 ms |
| With `--merchant-rate 50`, alternating with those | 45, 49, 48 ms |
| One-row maximum, with `--merchant-rate 5000` | 158, 135, 162/s |
| The same with 256 merchant connections | 180/s |
| Without other load | 618/s |

**Thousands of waiters on one row do cost throughput.** Every change of a row's holders judges all its waiters again. With `--hot-accounts 1 --pipeline`, 200 and 4,000
connections gave 4,102 and 2,098 tps. 9a3d475 skips the walks that cannot change a verdict, and gave 5,524 and 2,485 (one run each, so the gain is not established). A separate
list for the waiters that hold other locks, which alone can die, would make the rest constant. Not built.
