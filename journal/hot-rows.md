# Hot rows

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

Not covered: a retry on another connection, and one whose first statement changes, such as an insert with a new random key. They behave as before.

## Result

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
