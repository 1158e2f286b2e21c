# Where row versions live

## Problem

The starting design stored each commit in RocksDB when its decision was applied, with the superseded version in a second
column family, and kept prepared transactions there too. An update of one row then costs five RocksDB writes on each of three
members: the prepare, its deletion, the row, the old version, and the old version's deletion a second later. A RocksDB write
measured 3.2 us on the development machine, plus 1 us of flush and compaction, and the wallet mix writes 1.5 rows per
transaction, 0.6 of them updates. That is about 70 us per transaction by arithmetic, against a budget of 100 us for all roles.
This variant was not built.

## Decision

RocksDB holds the state as of the cleanup horizon, which trails by a fraction of a second. Newer commits stay in memory as the
bytes of their log records, and a worker writes them back in sorted batches. An old version reaches RocksDB only if a pinned
snapshot can see it. That is one write per row and member, and none on the transaction thread.

Three changes to the first sketch of this idea made it smaller:

| First sketch | Built | Why |
|---|---|---|
| A table of prepared writes beside the committed version chains | One ordered index, entered at the prepare. An entry points to its transaction, which holds the outcome | A decision touches no index, and a scan cannot miss a write that moves between two tables (counterexample: a scan opens its iterator, the commit is applied, the scan checks the prepared table) |
| Every member keeps the index | Only the primary does; a promotion builds it | A standby only copies bytes until the write-back |
| Prepared transactions are stored with the rows | They are only in the log. The durable index stops before the oldest prepare that is not written back | No RocksDB write per prepare. The cost is that a transaction that stays prepared holds the log back |

Reads use no RocksDB snapshot. A version moves from the index to the rows to the history, and enters each before it leaves the
previous one, so a reader that looks in the same order cannot miss it. Iterators live for one slice, so an open cursor pins no
memtable or table file.

## Decisions take effect before they are logged

The starting design logged a decision, and only then released the locks, because exposing it earlier seemed to add a third place
for readers to look. With the outcome in the transaction object there is no third place. The primary applies a decision on
arrival and appends it to whatever entry comes next, at the latest after 250 ms. A lock is held for one replicated flush less, and
a lightly loaded group flushes once per transaction instead of twice. After a failover the new primary asks the manager for the
unlogged outcomes in the heartbeat that registers it.

## Bulk loads

With the scheme above, a load is in memory three times over until the horizon passes it. Options:

| Option | Verdict |
|---|---|
| Stage the rows in a separate keyspace and move them at the commit | Writes every row twice, and readers must merge a fourth source until the move ends. Not built |
| Write them in place with their undecided writer, as PostgreSQL does | Built. The commit is one log record |

Only inserts of keys without any version are spilled, so discarding one never has to restore anything. The stored row stands for
its lock: a transaction that finds it creates the lock on the writer's behalf, and is then judged by wait-die as usual.

Two wrong guesses, both found by reasoning before the code existed:

- *A scan can copy the set of aborted loads when it starts.* A load that the manager has aborted can still spill afterwards. Its ID
  has left the scan's list, so the new rows look committed. Readers now look the writer up after reading the row, and an aborted
  load is remembered until the process ends.
- *Spills can be written ahead of queued commits.* The primary found the key absent after its own write-back of a deletion, which a
  standby may not have written yet. Each spill now goes into one batch with all commits that the horizon has passed.

## Do the tests have teeth?

All tests passed on their first run, which proves little. So 14 rules were removed one at a time.

| Removed rule | First result | Caught by |
|---|---|---|
| A reader waits for a finished, undecided write | caught | `ReaderWaitsOnlyForPreparedWritesThatHaveLeftItsList`, random histories |
| The durable index stops before a prepare | caught | `PreparedTransactionSurvivesAFlushAndPowerLoss`, random histories |
| Locks are logged with the prepare | caught | the same scenario |
| Replay skips stored spills | caught | random histories |
| A scan on a worker always reads the history | caught | random histories |
| A deletion leaves a marker for pinned snapshots | caught | `JudgesConflictsByTheSnapshot`, random histories |
| A lapsed snapshot is not pinned again | caught | `LapsedSnapshotNeverReturns` |
| Storage is dropped only after its write-back | caught | `RemovesDroppedStorage` |
| Spills are stored before the vote | caught | `BulkLoadsAreResolvedAfterPowerLoss` |
| Replay skips stored commits | **survived** | new: `ReplayDoesNotRepeatAStoredCommit` |
| A write-back takes whole log entries | **survived** | new: `ReplayKeepsACommitThatSharesAnEntryWithAnOlderOne` |
| The horizon never goes back | **survived** | new: `OlderCleanupRecordChangesNothing` |
| A new primary stores inherited spills first | **survived** | new: `NewPrimaryStoresInheritedSpillsBeforeItServes`; its first two versions let the mutant survive too |
| Retention is checked before each response | **survived** | A second check in point reads hid it. That check was redundant and is gone; `SnapshotThatLapsesDuringARequestFails` now catches it |

The cluster simulation later found a deadlock in about one seed in 100 with a spill threshold of 0. A transaction whose locks had
all passed to spilled rows counted as holding none, and so was allowed to wait for an older one. With the default threshold its
first rows stay locked, which hid the fault. Spilling now counts as holding a lock.

## Large updates

Updates are not spilled, so one of 4 million rows on one group holds 4 million locks and 1.7 GB. A probe that read one row every 10 ms
beside it found work that was not sliced (shared machine, one run each):

| | Before | After | Change |
|---|---|---|---|
| Longest stall during the update | 367 ms | 127 ms | The lock table keeps hashes inline, so growing it reads no key |
| Rolling it back to a savepoint | The primary stalled for 1.4 s and lost its term | 163 ms | The rollback proceeds in slices |
| A scan after killing the primary right after the commit | 2.1 s | 7.7 s | A promotion indexes the rows in slices |

The last change was made although that run got slower: a promotion that stalls for longer than the election timeout can repeat on
every member. The two runs are not alike, since the time depends on whether the decision had been logged, and so on whether 4 million
locks must be restored and released again.

## A failover at the transaction limit

One group, an UPDATE of 9.9 million rows, SIGKILL of the primary right after the commit, and then the time until an update of another table succeeds.
The machine's load average was 75 to 120.

| Version | Outage |
|---|---|
| Before (one run) | 37.8 s, in 17 terms |
| Hinted insertion and lazy locks (one run, at the same time) | 3.4 s |
| Also no handover while restoring (four runs) | 2.1, 2.6, 3.0, 3.1 s |

The guess was that restoring locks was slow. The logs showed a livelock instead: a restoring primary refuses links, the coordinators reported it as
unreachable, and after 2 s it handed over to a member that started again. That ended only when the write-back had stored the commit. A restoring primary
now keeps its term, because that work needs no disk and no peer. Waiting for inherited spills does need the disk, and still allows a handover.

- **Hinted insertion.** A segment is sorted, so each row goes into the B-tree after the previous one, without a search from the root.
- **Lazy locks.** An inherited write stands for its lock, as a spilled row does. This matters only while the transaction stays undecided, since a decision
  already ended the restoration of its locks. The runs above have a decision, so its gain was not measured.

Locks without a write are still restored eagerly. With 9.9 million of them and a decided transaction the outage was 0.9 s (1.1 s before); an undecided one
was not measured.

## A standby whose store hangs

Its log kept working, so it applied commits that it could not write back, without a bound.

| Option | Verdict |
|---|---|
| Stop the process at a size or after a time | Two large transactions in a row could stop both standbys at once. Not built |
| Stop applying | Entries that are not applied stay in the log's cache, so the memory only moves. Not built |
| Withhold the completion of the log flush | Built. It equals a hung log disk, which replication already handles: the standby answers heartbeats, is left out after 10 ms, and resumes by itself |

`StandbyWithAHungStoreStopsAcknowledging` fails without the rule. A primary whose store alone hangs is bounded too, but does not hand over, so
its group's writes wait once the backlog is full. A handover by time alone would also fire while all members write back one large transaction.
