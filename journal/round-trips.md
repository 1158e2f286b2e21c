# Fewer round trips per transaction

## Problem

On separate machines an interactive transfer took about 16 round trips, and 8 coordinators peaked at 43,000/s. Six
round trips are the client's, and four are the statements', which must answer before the next arrives. The rest was ours:

| Step | Round trips | Why |
|---|--:|---|
| Snapshot | 1.5 | A begin waited for the outstanding read, then for its own |
| Prepare | 2.5 and 1.5 flushes | It started at COMMIT, and waited for the log's outstanding batch |
| Decision | 2.5 and 1.5 flushes | The same at the manager |

The coordinators' histograms showed a second problem. With a manager machine that lost a third of its CPU to other
tenants, a begin took 26 ms at 40,000/s, as long as a trip through the log. The pool held 25 ms of IDs, so it ran dry, and
a witness that was 40 ms late switched the snapshot read off for 200 ms.

## The changes

**Paced and overlapping requests** (0b87093). The pool covers three measured trips through the log. Up to four snapshot
reads overlap, and a witness that lags the primary by 3 ms is replaced by the other standby. Batches and reads are spread
over their round trip, since eight batches in eight consecutive turns left nothing to send for the rest of it. Asking both
standbys every time would be simpler, but costs two more wake-ups per read on one machine; it was not built.

**Early prepare** (05252c9). Applications repeat their transactions, so the coordinator can learn which request is the last to
its group. After three such transactions in a row, it sends the prepare in the same packet as that request. A wrong guess
withdraws it: the primary logs an abort and keeps the locks and buffered writes. This also prepares the other groups of a pipeline
early, with no knowledge of pipelines. Logging every write at once, as CockroachDB does, needs no prediction, but doubles a
transfer's log records and needs savepoints in the log; it was not built.

Four traps, each now a test or a mutation:

- After a rollback to a savepoint nothing may be left to prepare. The shortcut that votes without logging would let a new
  primary commit the withdrawn writes.
- A withdrawn prepare can still be in the log's pipeline, and must not count as the vote of the next one.
- The withdrawal is an abort record, which would discard spilled rows. Such a transaction refuses an early prepare.
- A prepared transaction holds back log truncation, so a client that idles for 500 ms withdraws.

**Commit with the first standby, and pipelined appends** (0dbeba1) have their own entry.

**A provisional snapshot** (e5dfb57). A statement that locks every row that it reads has the same result under any later snapshot.
So a prepared first statement starts under the mirror's snapshot while the real one is being read. The data node refuses
anything else, and the statement is then rolled back and repeated, which costs no more than waiting would have. Taking the
snapshot at BEGIN would be simpler, but differs from PostgreSQL, and hides only the client's round trip.

The first version was wrong, although 500 seeds of the simulation passed. The independent tester saw it by reading, and then
reproduced it on real processes: the result holds only while the lock does. If the primary fails, or closes the link, after its
answer and before the snapshot is read, another transaction can change the row and be in that snapshot. The client then sees
half of it, though it cannot commit. Now the confirmation fails if a participant's link has changed, and a primary keeps these
locks when a link closes, since the coordinator cannot know of the close in time. The simulation missed it because a snapshot read
must outlast a whole failover and a commit on the same row.

## Each gain by itself

Eleven reserved cores of a shared machine, with every packet delayed so that a round trip takes 2 ms. Four groups, one
coordinator, 100,000 accounts, 2,000/s. Three rounds in alternation; each row adds one change. The first round was disturbed.

| Version | Transfer p50, ms | Transfer p99, ms |
|---|---|---|
| Before | 56.8, 32.0, 31.5 | 110, 76, 70 |
| Pacing | 48.1, 31.2, 31.0 | 90, 80, 78 |
| Early prepare | 34.8, 26.9, 26.6 | 77, 69, 64 |
| First standby | 25.6, 25.6, 24.3 | 67, 61, 66 |
| Provisional snapshot | 23.3, 23.6, 22.5 | 65, 66, 54 |

Separate machines, 64 groups, 8 coordinators with 2 loops and their clients on the same machines. Three rounds in alternation.

| Version | Closed loop, 4,000 connections, tps | Mean begin, ms | Mean commit, ms | Mean commit at 20,000/s, ms |
|---|---|---|---|---|
| Before | 50,579, 55,888, 54,164 | 20.7, 17.8, 18.7 | 39.2, 35.1, 35.9 | (no full run), 21.3, 22.9 |
| Pacing | 51,959, 58,890, 50,218 | 14.7, 12.5, 15.4 | 38.9, 36.2, 41.3 | 23.0, 18.7, 24.4 |
| Early prepare | 64,866, 67,130, 57,752 | 13.0, 12.2, 14.9 | 22.5, 22.4, 23.3 | 17.5, 16.5, 16.3 |
| First standby | 64,581, 69,965, 57,950 | 13.6, 12.2, 14.9 | 17.1, 16.4, 18.5 | 10.6, 10.5, 11.9 |

Pacing shortens a begin by a quarter, but **gains no throughput that this noise can show**. These manager machines were quiet, so
the case that it was built for did not recur. Early prepare gains 20%: it also removes 0.9 of a transaction's 7 packets. The
provisional snapshot was not alternated there.

## What is left

A transfer now waits for its 6 client round trips, 4 statements, about 1 for the prepare, 2.3 for the decision, and 2 flushes.

- Answering an INSERT before its unique check would save two more, but moves the error to COMMIT. Rejected.
- An autocommit read could use a provisional snapshot if the primary proved that it had skipped no version. That does not help transfers.
- Participants could learn commits from the deltas, if those marked aborts. It would save 0.9 of 6.4 packets per transaction.
