# Moving buckets between groups

**State: built**, as [Resizing](../src/datanode/resizing.md) describes. [What was built](#what-was-built) lists where that differs from the design below, the measurements, and what is open.
A first design was checked by a small model without Raft, manager failover, chains, spills, indexes, DDL or concurrent moves. The next sections are its model-labelled review against the source,
and the design that resulted. Their counterexamples come from reading.

## Problem

A bucket's group is `bucket % group_count`, so adding a group takes a backup and a restore. The target is to go from 4 groups to 8 and back under load, at
200,000 rows/s per source, with no bucket paused for over 1 s, and with every running report still right.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a data node find a bucket's rows? It has no catalog | The bucket in the key | An ordered scan would merge 64 to 2,048 ranges |
| | Hash each row in the executor | One row read per index entry, and a deletion by hidden row ID has nothing to hash |
| | Clone a checkpoint, and purge both halves | Cannot merge groups |
| | **A tag of 2 or 3 bytes in the value** | Chosen. Old rows need one tagging pass |
| What happens to open writers? | Wait for all | Unbounded: a client may be idle |
| | Transfer their locks and buffers | A second implementation of failover, with chains, claims and savepoints |
| | Reject their commits | Safe, but with 20,000 in flight a doubling fails most of them, also at READ COMMITTED |
| | **Drain for at most 500 ms, then reject** | Chosen. Only the rejection matters for safety |
| Who decides that the target serves? | The target, once it has the seal | The first design. A switch could not be undone (C3, C5) |
| | **The manager's log** | Chosen, for one more manager step in the pause |

The first design measured, once, on 40 million rows of 29 bytes: 0.33 us per scanned row, 0.95 us per insertion into an empty group, 2.5 us between existing rows, and
1.7 us per deletion. SQL writes on a standby stood in for the last three. The pause has not been measured.

## Protocol

A **move** has an ID that is never reused, one source, one target and a set of buckets. Moves of one source may share a scan, but no state. The manager holds the moves and
every `BucketMap` that a retained snapshot needs. A map also lists the *member* groups, which hold the replicated rows. Those have the tag 4096.

| State | Entered by | What happens |
|---|---|---|
| Copying | `StartMove` | The source logs `ExportStartRecord` with the key ranges of its undecided spills, and awaits the decisions of older prepares. Each batch then has the commits since the last batch, followed by a slice of the newest committed rows |
| Draining | The source, when the target's lag is small | It delays transactions that hold no lock on any group, and the votes of those above 1 MiB. It reports readiness once all large voted ones are exported, and its writers have ended or 500 ms have passed. Without a switch in 1 s it resumes |
| Switched | `SwitchMove`, at version S | The map changes. The source resolves its prepares, logs `SealRecord`, and exports up to it |
| Open | `OpenMove`, when the target has logged the seal | The target logs that, and serves once it has stored the imports |
| Done | `FinishMove` | The source has purged its copy |
| Cancelled | `CancelMove`, in any state before Open | After a switch, a new map returns the buckets, and requests for them at the target get 40001. The target purges |

Adding a group starts with a **join**: a move of tag 4096 from group 0 that purges nothing. Removing one ends with a **leave**, a map without it. Group 0 never leaves.

## Invariants

Rows

- **B1. A key has one bucket for ever.** A row whose distribution value changes gets a new hidden ID. A local index entry has its row's bucket, and a global one that of its first key.
- **B2. An imported row is an ordinary committed row**, with its writer and key writer. It never has a spill's tag.
- **B3. Every snapshot that may read a bucket sees all its imported rows.** They finished by S. So `RecentWriters` must never report a committed ID as in flight at a later version, even one without a write on that group.

Routing

- **B4. A request is routed by the map of the snapshot under which it reads**, also when it chooses a replica or is resent. It names that map's version and its bucket, or else all of the group's. Readers hide other rows.
- **B5. A group serves a bucket only at versions at which its own log says that it owns it.** It waits if the request's map is newer than its own, or the bucket is not open yet. That wait precedes any lock, claim or trial.
- **B6. An attempt locks only where the maps of all its live snapshots agree.** Otherwise it fails with 40001.

Commits

- **B7. The manager rejects a commit if a participant has lost buckets or membership since the oldest map that routed one of its locking requests.** The commit lists all participants; `write_positions` omits those that logged nothing.
  A write to a replicated table is also rejected after any join. A deferred commit is tested when it is recorded.
- **B8. `Attempt::CheckAlive()` applies the same test**, and a loop applies a map before the snapshot that came with it.
- **B9. A vote given during an export confirms no snapshot.** It carries a flag that `RecordUnknownOutcome()` obeys. After the seal, the source grants no lock and no vote under an older map.

Transfer

- **B10. The seal follows the logged decision of every transaction that finished by S.** The source lists its undecided IDs after it has learnt S. For each it needs an outcome, or an explicit "in flight" in a reply whose version is at least S.
- **B11. A batch applies only at its move's logged cursor, which never goes back.** It is built from applied entries, and its slice is read after its commits, through the overlay. A committed spill adds its key range to the ranges that remain to be scanned.
- **B12. Imports and purges reach the store in log order, exactly once**, under the guard of `spill_index`.
- **B13. The manager's log admits `OpenMove` or `CancelMove`, never both.** Each command that follows from a heartbeat names the group's term and index, is ignored unless that term is registered, and yields a version.
- **B14. A move leaves the same evidence as a commit.** `OpenMove` raises the `WriteIndexes` of both groups. Their seal, open and purge records count as writes, and have a `HistoryPosition` that each later primary has checked before it serves.

Cleanup

- **B15. The source purges only after** `OpenMove`, the target's third copy, a *logged* retention with no version below S, and the write-back of all commits before the seal. A bucket returns to a group only after its purge there.
- **B16. A group removes no dropped storage while it imports.** From `StartMove` until it has left and no retained snapshot names it, a group counts for `ForgetDroppedStorage` and `OutcomeRetention`, and at no other time.

## Counterexamples to the first design

A is the source, B the target, C a third group.

### Lost or duplicated rows

| | Interleaving | Rule |
|---|---|---|
| C1 | A has targets B and C. B gets the seal, opens, and commits k = 2. A's primary fails, and its successor "rewinds the targets to their lowest cursor", C's. B imports k = 1 again. If A's log is gone, "the targets purge and copy again" deletes B's commits outright | B11, one target per move |
| C2 | W commits at S - 1, and its coordinator dies. A learns S, then asks a deposed manager primary at S - 2, whose replies are by contract "merely old". W is in flight there, so A seals without it | B10 |
| C3 | B opens and A purges, with no commit on B. B's members return from older disks. `WriteIndexes` covers only commits, so the loss is not detected. B waits for ever for a move that is done | B14 |
| C4 | As C3, but the managers return from disks before S. `GetKnownVersion()` covers only commits and dropped storage, and `HistoryGuard` only makes the primaries start a new term. Queries go to A and find nothing; a cancellation then purges the last copy | B5, B14 |
| C5 | After S, a scrub finds damage in A's log and discards it up to the durable index, or B loses its quorum. The buckets are down for a whole new copy, or for ever, although A has every row. Checking the three logs before the switch does not prevent it | B13 |
| C6 | A and C both move buckets to the new group B, and neither knows which switches first, so both send replicated rows. C's lagging stream overwrites a commit that B took after A's switch | The join |
| C7 | A owns no bucket any more. T locks a replicated parent row on A alone, and inserts a child elsewhere. A leaves, and U deletes the parent on the remaining groups. A has "given up" no bucket since T's map, so both commit | B7 |
| C8 | An import is stored "like a committed spill". Its writer has also spilled on B, and rolled back commands there. `StoredRow::Resolve()` looks the imported row up in B's `BulkLoadTable`, where its command can count as discarded. A spill also cannot delete, and has no key writer | B2 |
| C9 | B restarts with a replay index that an old prepare holds back. Replay skips the commits that the store has, but repeats an earlier import over them | B12 |
| C10 | An update moves a row with a hidden ID from a moving bucket to one that stays on A. The write buffer merges the deletion and the insertion, also that of an `InsertionStep`, into one write with the new tag. B keeps the old row. The first design has the rule; it must hold before the tagging pass starts | B1 |

### Wrong reads

| | Interleaving | Rule |
|---|---|---|
| C11 | The whole transaction T locks a on A and votes, while its request for b on C is delayed. A seals, ignoring T. U writes a on B and b on C, and commits. T locks b, votes, and gets 08007. `RecordUnknownOutcome()` releases its results: the old a and the new b. Refusing votes *after* the seal does not help | B9 |
| C12 | An attempt has up to five snapshots: its own, a READ COMMITTED run's cached one, a cursor's, the latest, and an imported one. `EvaluateRoute()` picks the group before `ChooseReadMode()` picks the snapshot, so a foreign key check reads A under a version above S, and misses a child on B. `ImportSnapshot()`, which also ends READ COMMITTED statements, would drop the map | B4 |
| C13 | A report from before a join loses its link. `ChooseReplicaGroup()` resends to any open group, here the new one, which has no old versions | B4, B5 |
| C14 | A purges on the retention of a heartbeat reply. A paused coordinator, whose session has expired, resumes a scan below S. `IsRetained()` tests the logged horizon, so half a bucket passes as a result | B15 |

### No progress

| | Interleaving | Remedy |
|---|---|---|
| C15 | With C14 fixed, an idle source never purges: `WouldFreeVersions()` suppresses the `CleanupRecord`. Likewise `ApplyStep()` yields no version for a step without begins, finishes or routes | A pending purge counts as freeing; B13 |
| C16 | The copy first awaits older spills, so one idle session blocks it. A later spill is reread from the log, whose hold is bounded, so a regular bulk load restarts the move each time | B11 |
| C17 | A 10 GB load commits between the test for long writers and S. The pause lasts as long as its copy | Draining withholds that vote |
| C18 | Each request names all buckets of its group, and waits until all are open. A failover of A after S thus stops B's own buckets, and during a removal those of every group | B4: a request by key names one bucket |
| C19 | B removes a dropped table after A has, but the cursor still precedes that table's last commits. Their rows stay for ever. A removed group's last report stops `OutcomeRetention` for ever | B16 |
| C20 | A loop with an old cached map runs a READ COMMITTED statement on A long after S. B8 alone gives 40001, which such clients do not retry | Without earlier locks, repeat the run, as after a catalog change, and forget its participants |
| C21 | A `ContendedRow` is a group and a key. A retry reserves it on A, and has no priority on B. Writers under the old map keep joining chains on A's remaining hot rows, and each rejection aborts their dependents | Drop reservations and contention history at a new map. A refuses old maps as soon as it knows S |
| C22 | An online index build writes on every group, so each switch rejects it | Switch no move while an object has a `builder_id`; status names it |

## Attacks that found nothing

- **A chain across S.** Members up to S are exported in decision order, and later ones are rejected with their dependents. A commit before `SwitchMove` in the same step finishes at S, so B10 includes S.
- **A deposed source primary** cannot log a seal, and its batches contain only committed data. A deposed target cannot log an import.
- **A deadlock through the seal.** It awaits only finished transactions, so no lock holder. Imports need their own link, so that waiting requests cannot fill its window.
- **Ordered locks.** A request that waits under B5 has no claim on that group, and the proposals on others expire in 20 ms. Trials and dry runs log nothing.
- **Restricted snapshots.** An unrecorded writer counts as finished, which is right for imports by B5. But a misrouted old snapshot would see later commits without any error, and a wrong record of an ID without local rows, harmless today, would hide imported rows. Hence B3 and B5.
  `AddWriter()` ignores a late request only while that ID's commit is recorded; the simulator should try one with the ID of an imported writer.
- **Skipped IDs.** Rows keep their writers, and no visibility test needs an outcome. That step has no delta, so the map must travel with routes and not with deltas.
- **Locks without writes.** Their holders are participants under B7. No snapshot from S needs a marker. As in a failover, a holder learns of the loss only at its next locking request or commit.
- **Stable reads** are validated by table at the manager, wherever the rows are. **A withdrawn prepare** is an abort followed by a new prepare of the same ID.
- **Repair of a store** replays the log from a checkpoint, whose `Progress` has the ownership and the cursors. `HasStoredCommitsOf()` must await imports, and `verify` must filter by bucket, or it reports false differences.

Open: a report under a map between a switch and its cancellation fails with 40001. A cancellation after S needs a source with a quorum to be of use. Nothing bounds the target's disk space but a check at the start.

## What was built

| The design | What was built | Why, and what it costs |
|---|---|---|
| Any set of groups | Groups 0 to n - 1; the last ones leave | `replace-member` already frees any machine. The executor keeps its ranges of groups |
| One switch for each move, plus joins and leaves | One switch for the whole resize | B7 becomes one comparison, and C6 and C7 disappear. A writer is aborted once, not once for each source, but also if none of its groups lost a bucket. The slowest source delays all |
| A flag on the votes during an export (B9) | A group that has logged the switch fails every locking request of the old map | With one map, a group learns of the switch before it has any write of the new map, which rules out C11 |
| Commits are read from the log | They are read from the write sets that await write-back, behind a logged hold | No second decoder, and every member has them. They occupy memory, so the copy restarts after 256 MiB for 10 s |
| The source drains | Coordinators begin nothing for 50 ms | A transaction that the source delays already has a snapshot of the old map, and would fail anyway. Reads pause too |
| Cancellation until the target opens | Only until the switch | A source that cannot continue after the switch copies again, so the buckets are down for that long (C5), but no report ever fails |
| Each member purges by its own scan | The primary scans and logs the deletions, as it logs imports and tags | One path to the store. The log carries each purged key. A group that leaves deletes one range |
| A separate tagging pass | The export's scan tags what it passes | A target needs no tags on its own rows. A global entry's row is on another group, so its bucket comes from its key. That is decoded for booleans, integers and strings; other types need a `REINDEX` |
| The source withholds large votes | It is not ready while it has an undecided bulk load or a prepare above 4 MiB | A switch never destroys a long load, but an idle one blocks it (C16). The progress says so |

A wrong guess: holding back the cleanup horizon looked sufficient to keep the commits in memory. But a decision can arrive with a version below the logged horizon, and is then written back at once.

### Tests

Random resizes and cancellations run under all faults of the simulator, which also interrupts a primary after one change of phase in five. 1,000 seeds of the transaction simulation (1,747 switches) passed.
200 seeds of the SQL simulation with READ COMMITTED (over 600 switches) found one defect: a `COPY` across the switch reported its 40001 as a concurrent change of a row.

Of 17 mutations, the first tests detected 12. Scripted tests now detect the others; the one that omits the seal was first rewritten, because it took effect only beside a further commit.
No mutation covers a group's refusal of the old map's locks (C11), the abort of old transactions before a purge, or a deposed source's wait for `source_index`.

### Measurements

One run: 12 million accounts, 4 groups to 8 and back, all nodes and the wallet's clients on 4 cores of a machine with a load average near 100, data in `/dev/shm`, the default limit of 250,000 rows/s.
Each source copied about 230,000 rows/s to an empty group and 200,000 between existing rows, and purged 235,000. Of 105,034 commits, 131 were retried, ordinary conflicts included, and none failed. The wallet's checks and `verify` passed.
That machine did not sustain the 3,000 transactions/s, so the run says nothing about latency.

A second run had 4 million accounts and 500 transactions/s. No transaction was retried or failed. It misses the target of 1.5 times the p99.

| Interval | p99 | Maximum |
|---|---|---|
| 10 s on 4 groups | 8.8 ms | 20 ms |
| 14 s around the step to 8 | 31 ms | 79 ms |
| 10 s on 8 groups | 15 ms | 45 ms |
| 14 s around the step to 4 | 22 ms | 68 ms |

Not measured: the CPU cost of the tags, 100 million rows, half of the peak load, and the throughput after a resize.

### Why the p99 rises

6 million accounts, 2 groups to 4, 3,000 transactions/s, everything on 4 cores, data in `/dev/shm`, one run each. The figures are medians of each second's transfer p99, in ms.

| Rows/s | Slice | Before | Copy | Second of the switch | Purge |
|---|---|---|---|---|---|
| 250,000 | 256 KiB | 2.1 | 8.2 | 54 | 3.3 |
| 250,000 | 1,000 rows | 1.6 | 6.3 | 67 | 5.2 |
| 250,000 | 250 rows | 1.4 | 9.2 | 61 | 7.2 |
| 100,000 | 256 KiB | 1.8 | 6.2 | 57 | 4.1 |
| 100,000 | 400 rows | 1.6 | 5.8 | 69 | 5.7 |

The guess was that large slices delay the event loops and the log. Smaller ones showed no clear gain, so the size at the default rate is unchanged, and the target is still missed.
In a profile of a copy, the nodes used 3 of the 4 cores: 28% of that for write-back, 14% for compaction and 4% for the scans. So the event loops probably wait for a core; scheduling delays were not measured.
A low priority for write-back was not tried, because commits need that thread too. The switch's figure is the drain of 50 ms.

### The rate limit

A slice was bounded only in bytes, and its delay was computed once. At 200 rows/s a group thus sent thousands of rows at once, and a raised limit applied only after their delay.
A slice now has at most a tenth of a second's rows, versions from the overlay count too, and a changed limit ends the delay.

### Open

- The archive restores no point between a switch and the next base backup if an added group [had archived no checkpoint](bugs/archive/group_added_during_outage_is_unrestorable.md).
- Writes to replicated tables wait for every source's seal (C18), also that of a leaving group.
- Bulk loads of over 128 MiB on a group that commit faster than their key ranges are scanned [keep a copy from ending](bugs/resize/steady_bulk_inserts_prevent_switch.md).
- A copy that starts again after the switch keeps the buckets down. That takes a target without a majority from the switch until its source's backlog overflows.
- An online index build that spans the switch gets 40001 like any writer (C22).
- Each target has its own scan, so a source with many targets reads its store many times.
- No test has run on several machines.
