# Rows that a new primary hid

## The problem

After a crash, a restart and a switchover, a member returned about 16,050 of a committed batch's 18,000 rows. The missing count was one group's share
(6,000) less the spill threshold (4,096), so the spilled rows were gone. A further restart brought them back.

## Wrong guesses

| Guess | Why not |
|---|---|
| Replay stores a spill before the deletion that preceded it | A key is spilled only after its deletion was stored, which a logged horizon permitted. That record precedes the spill, and the job of a spill takes every writable commit first |
| The row cache reorders a deletion and a put of one key in one batch | `PageTable::Put()` keeps the order |
| A replayed sweep deletes a later load's rows | A sweep resolves each row by its own writer |

Timestamps on the wrong reads settled it: one read of 1,535 was wrong, within a second of a promotion, and the same snapshot was right again afterwards.
The store was right all along.

## The cause

A member that is promoted while its write-back lags, as it does during a replay, indexes old deletions in its overlay. It waits until the
inherited spills are stored, and then serves. By then the deletions are stored too, but they leave the overlay at 32 KiB per turn, and a reader asks the overlay
first. On the original primary this cannot happen, because it spills no key that has a version in the overlay.

No crash is needed: a standby with a slow disk is enough. No checkpoint carries the error, since it is only in a primary's memory. **But it could become
permanent through SQL.** In the directed test, an `INSERT` of a hidden key succeeded in place of 23505. A `DELETE` or `UPDATE` skips hidden rows in the same way.
Such writes are replicated, so the replicas agree afterwards, and only the indexes, the foreign keys or the application's own totals can show them.

## Options

| Option | Result |
|---|---|
| Serve only once the removal has finished | Not built. It lengthens a failover by the removal, and leaves the rule implicit |
| **A flag on the write set, read at each lookup like its outcome** | All keys stop answering in one step, for one more test of a byte that is already loaded |

## Why the tests missed it

The random histories read a member only 5 s after its restart, a slice of 32 KiB removed any of their transactions in one turn, and a simulated turn took 1 us.
Now they crash a member a random number of events after a cleanup, stall its store, promote it, and read every retained snapshot at once. A third of the seeds never flush,
so that the whole log is replayed; the slice is an option; and a turn takes 40 us. Without the fix, seed 219 fails. With it, 3,000 seeds pass, and the original reproduction had 0 wrong reads of 6,467 in 240 s.

The same histories also run on RocksDB. On 7.8.3 and tmpfs, their seed 17 independently returned a truncated range scan.
