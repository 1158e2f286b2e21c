# Fewer sequential round trips

On separate machines a round trip inside the cluster takes 3 to 5 ms under load. A point read took two of them, `nextval()` a flush of the managers' log, and the first statement of a client's retry three.

| Path | Before | After |
|---|---|---|
| A short query with a snapshot of its own | The snapshot, then the read | Both together |
| `nextval()` on a busy sequence | A batch through the log, with its flush and replication | A round of the snapshot reader |
| A later READ COMMITTED `INSERT` with `nextval()` | The snapshot, the draw, the write | The draw beside the snapshot, then the write |
| The first statement of a client's retry | The reservation, the snapshot, the statement | All three together |

`RoundTripTest`, `SequenceBlockTest` and `ClientRetryTest` count these in the simulation. All but the third need cluster version 6.

## Provisional reads

The [README](../src/coordinator/transaction/README.md#2-one-current-snapshot-explains-all-results-of-a-scope) has the argument, and `provisional_read_test.cc` a test for each counterexample.
Removing the comparison of routes, or the list of spillers, fails those tests.

- **Routes.** One counter of route changes for the whole cluster replaces a record of each group that was read. A failover anywhere repeats the reads of one round trip.
- **Spilled rows.** A scan of the store runs on any thread under an immutable snapshot, so it records nothing. Every recent spiller of the group is reported instead.
- **The planner's flag for large scans failed as a filter.** It marks `id BETWEEN 1 AND 3` on a table of four rows, so such ranges were all refused. A provisional read now stays on the loop, and gives up after 1,024 keys.
- **A statement that keeps being repeated is suspended** for up to 255 executions, so a report or a hot row does not pay twice.
- **Not built: a Parse under the cached catalog in an open READ COMMITTED transaction.** Its RowDescription leaves before the confirmation, and no retry could take it back. Such statements still wait for their snapshot, and so do queries in functions. A simple query sends its description only with its rows, so it does run provisionally.

## Sequence blocks

| Option | Result |
|---|---|
| A block in each coordinator, as `CACHE` has | Loses the order across sessions |
| Log every draw, answer early, and let a new primary skip a margin | Saves no log entry, and the archive, standbys and restores would each have to add the margin |
| A block that any logged operation ends | Never starts: coordinators with a low rate keep drawing through the log |
| **The logged position is the block's end, and two assignments enclose each logged operation** | Chosen. The replicated state has no new field, and every reader of the log sees a position that is at or past each issued value |

A block starts after 16 draws in 200 ms, and ends after 200 ms without one. So a sequence that is used rarely has no gap after a failover, and one session sees none without a failover.

## A client's retry

The proposal was to let the first statement lock first and take the snapshot afterwards. That helps only if the conflict was on that statement's row, which is half of a transfer's conflicts, and it still takes two round trips.
Sending the waiting reservation beside the statement would make a guessed retry hold one row while it waits for another, and so cause deadlocks that the application does not have.
So the reservation only tries, and the transaction starts again in the old way if the row has a holder. This adds a path and replaces none: several rows, and an unprepared or reading first statement, still need the old one.

The wait of 1 s despite a later `NOWAIT` stays [open](bugs/retries/guessed_retry_waits_despite_nowait.md). That retry starts with a plain read, which fixes its snapshot before the `NOWAIT` has arrived. It can either wait for the holder then, or fail on the row again.

## Not built

A statement's foreign key checks already leave with its write (`RoundTripTest`, `ForeignKeys`), so skipping those of locked rows saves no round trip. Removing them from the SQL saved 2% of the CPU time in `cards` and 5% in `marketplace`.
An update by a global index still takes the snapshot, the look-up and the write in sequence. At READ COMMITTED the look-up could report its skipped writers like a provisional read, which would save one of the three.
