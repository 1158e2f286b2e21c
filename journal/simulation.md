# Deterministic simulation

## Design

**An oracle, not only an invariant.** A constant total misses stale reads and lost no-op writes. Each
attempt records its real snapshot, and each row carries its writer's ID. With the final outcomes, the
checker computes the one right answer to every read. It needs no search for cycles.

**A small query language instead of SQL.** The protocols see only keys, values and locks. A test fragment
keeps a run at 20 to 50 ms of CPU, which is what makes 100,000 seeds affordable. That left sessions, constraints and
DDL untested under faults, so [a second simulation](#sql-in-the-simulation) now runs them.

**Links behave like TCP.** A partition holds packets until it heals or the link times out. That is
realistic, and it hid a case: the test for a lost commit reply passed without reaching its branch, because
the reply arrived after the healing. Arbitrary reordering and duplication are left to `RaftRandomTest`,
which drives the state machine directly.

**A worker's job is one event**, so no crash could fall between a write and its flush. The disk therefore
has a fault of its own that crashes the node at its n-th operation. Races within a job are out of reach.

**Each seed has its own subset of faults, delays and sizes.** The first version injected 65 faults per run
and committed only 120 transactions, since the cluster was mostly down. Wider gaps doubled that. Line
coverage then showed no truncation, spill, pipelined request or locking result of several chunks. Adding
those raised it from 92% to 95% (branches: 81% to 87%), and found the deadlock below.

## What it found

Bugs 1 and 2 in [replication-recovery.md](replication-recovery.md), and:

1. **A manager that lost its coordinators expired their sessions before it handed over** (`OutageTest`).
   Every open transaction aborted, a young report lost its snapshot, and writes stopped for 6.8 s, because
   a proxy tried another member only once per link timeout. Sessions that reach a standby now last longer,
   and the proxy has a reply timeout: 1.6 s. A primary that could send but not receive went from 3.8 s to 2.6 s.
2. **With every primary paused at once, writes stopped for 2.5 s**, not 1.6 s. A new data primary spent its
   whole reply timeout on the paused manager. With a shorter first timeout it is 1.7 s.
3. **A deadlock on spilled rows** (about 1 seed in 100, without faults). Spilling moves a row's lock into
   the store, so wait-die took the transaction for one without locks, and let it wait for an older one. It
   showed only with a spill threshold of 0: otherwise the first row's lock hid it by accident.

Two failures were faults of the tests. The failover test stopped at the fourth applied entry,
before the promotion. And a resent test scan returned empty chunks for the rows that it skipped, so a
report that paused after each chunk outlasted the check for progress (1 seed in 12,000, with 31 resends).

One bug it could not find, since no fault modelled it and no check measures throughput: a slow disk kept
its primary (bug 4 there).

No run has shown a violation of P1 to P4 in the unmodified product.

## 100,000 seeds

Seeds 1 to 100,000 passed on the commit "Skip the delivered rows of a resent test scan without empty
chunks": 27 simulated days, 5.5 billion events, and 6.5 million faults drawn (some have no effect, such as
a disk fault on a coordinator). The clients ended 23.6 million transactions with success, 3.3 million
with 40001 and 1,610 with an unknown outcome. 13,645 attempts met a lapsed snapshot, and witnesses answered
42 million times. It took 18 minutes in 12 processes on a machine that was heavily shared. An earlier
100,000, before snapshots were read without the log, had passed too. They passed again on commit `d423709`, after the last changes to the data node.

## Removing each rule

A simulation that passes at once proves little, so each rule was removed in turn. The first round had 75
mutations, of which 3 no longer applied and 7 survived:

| Survivor | Why | Remedy |
|---|---|---|
| A rejected commit is resolved from the recorded outcome | The lost reply was retransmitted | The test lets the link time out; a fault that resets links and pauses |
| A primary serves only the term that the route names | Needs a stale route and two failovers | A test on a raw link |
| Only a term that was reported to this incarnation counts | A link delivers nothing to a later incarnation | A scripted interleaving |
| A message waits until its term is durable | The recovery rules make up for a lost term | A test that watches the messages |
| A frame that a failed flush left in the cache is written again | The hole is later repaired like damage | A test that restarts the member alone |
| A replaced member is refused | It also stops by itself one message later | The test withholds that message |
| A manager that the coordinators cannot reach hands over | Random faults end, so the cluster recovered anyway | `OutageTest`, whose faults do not end |

Now none of the 82 survives. (All 75 were run again after these remedies. After snapshots began to be read
without the log, only its 7 new mutations and 6 related ones were run.)

The table gives the first test of each kind that fails, with the seeds that CI runs.
A random cluster run names the violated promise. The rules of elections and witnesses are mostly caught by scripted
tests alone: their interleavings are too narrow for a few hundred seeds.

| Rule | Scripted or unit test | Random runs |
|---|---|---|
| A vote follows the replication of the prepare | `ParallelRequestsThatEachGetOneRowDoNotDeadlock` | cluster (P2) |
| The commit follows all votes | `IsAllOrNothingAndReleasesItsLocks` | cluster (P2) |
| A prepare logs its locks | `PreparedLockSurvivesAFailover` | cluster (P3) |
| A new primary restores the locks of prepared writes | `PreparedTransactionSurvivesAFlushAndPowerLoss` | cluster (P2) |
| A transaction whose state on a group is lost aborts | `TransactionDoesNotMissItsOwnWriteAfterAFailover` | cluster (P3) |
| A rejected commit is resolved from the recorded outcome | `CommitWhoseReplyIsLostSurvivesTheExpiryOfItsSession` | cluster (P5) |
| A commit that timed out is not rolled back | `CommitThatTimesOutIsUnknownAndNotRolledBack` | cluster (P2) |
| A reader waits for a prepared write whose ID has left the list | `ScanSeesACommitThatIsStillPreparedOnItsGroup` | cluster (P2) |
| A scan waits for such a write too | `ScanSeesACommitThatIsStillPreparedOnItsGroup` | cluster (P2) |
| A closed link does not abort a prepared transaction | `WritesResumeAndAReportSurvives` | cluster (P2) |
| A write fails if the newest version is not visible | `ParallelRequestsThatEachGetOneRowDoNotDeadlock` | cluster (P3) |
| An insert fails if the key's deletion is not visible | `MatchesModel` | cluster (P3) |
| A unique key is checked against the newest committed state | `MatchesModel` | cluster (P3) |
| A silent session expires | `SnapshotThatLapsedIsNeverServedAgain` |  |
| An expiry records its IDs as aborted | `IsAllOrNothingAndReleasesItsLocks` | cluster (P2) |
| The commit of an ID that has left the list is rejected | `IsAllOrNothingAndReleasesItsLocks` | cluster (P5) |
| An expired session's batches have no effect | `ExpiryAbortsOnlyTheUndecidedTransactionsOfItsSession` |  |
| A resent batch takes effect once | `WritesResumeAndAReportSurvives` | cluster (cleanup) |
| A restarted coordinator ends its old session at once | `RestartEndsTheSessionsOfAllLoopsOfThatCoordinator` |  |
| A new manager primary restarts the session timers | `WritesResumeAndAReportSurvives` |  |
| A begin joins only a batch that is sent after it | `NewPrimaryServesAPrepareWhoseCommitIndexItNeverReceived` | cluster (P1) |
| Data nodes resolve leftover transactions from the manager | `NewPrimaryServesAPrepareWhoseCommitIndexItNeverReceived` | cluster (P5) |
| Outcomes are stored with the manager's state |  | cluster (P3) |
| Writes are never resent |  | cluster (P2) |
| The manager ignores the registration of a lower term | `IgnoresThePrimaryOfALowerTerm` |  |
| A new route closes the link to the old primary | `DeposedDataPrimaryServesNoStaleRead` |  |
| A primary serves only the term that the route names | `DataPrimaryServesOnlyTheTermThatTheRouteNames` |  |
| A younger transaction that holds a lock does not wait | `ParallelRequestsThatEachGetOneRowDoNotDeadlock` | cluster (P5) |
| Nor does one with another lock request outstanding | `ParallelRequestsThatEachGetOneRowDoNotDeadlock` | cluster (P5) |
| Waiters are judged again when the holder changes | `ParallelRequestsThatEachGetOneRowDoNotDeadlock` | cluster (P5) |
| A retry keeps its first attempt's age | `IsAllOrNothingAndReleasesItsLocks` | cluster (P5) |
| An ID that the client has seen is not replaced by a retry |  | cluster |
| A commit under an outdated definition is rejected | `WriteUnderAnOutdatedDefinitionIsRejected` | cluster (P3) |
| A backfill that missed a write is rejected | `WriteThatABackfillMissedAbortsTheBackfill` | cluster (P3) |
| A message for an earlier incarnation is dropped | `DelayedAppendToAnEarlierIncarnationDoesNotEndRecovery` |  |
| A message from an earlier incarnation is dropped | `DelayedAcknowledgementOfAnEarlierIncarnationCommitsNothing` | Raft |
| Only a term that was reported to this incarnation counts | `TermThatWasReportedToAnEarlierIncarnationDoesNotCount` |  |
| A restarted member waits for the terms of both peers | `RestartedMemberStaysSilentUntilBothPeersHaveReportedTheirTerms` |  |
| It counts itself as having voted in the highest term | `MemberThatLostItsDiskDoesNotVoteAgainInTheSameTerm` |  |
| Recovery ends at the last index, not the commit index | `RecoveryEndsAtTheLastIndexAndNotAtTheCommitIndex` | Raft |
| The votes of recovering members count only if all three agree | `DelayedAppendToAnEarlierIncarnationDoesNotEndRecovery` | Raft, group, cluster |
| So does a recovering candidate's own vote | `DelayedAppendToAnEarlierIncarnationDoesNotEndRecovery` | Raft |
| A member votes once per term | `MemberThatLostItsDiskDoesNotVoteAgainInTheSameTerm` | Raft, group, cluster |
| A member votes only for a log that is as current as its own | `ReplacementMakesTheOldMachineStop` | Raft, group, cluster |
| A message waits until the term that it carries is durable | `SendsNoMessageOfATermThatIsNotDurable` |  |
| An entry of an earlier term is not committed by counting copies | `EntryOfAnEarlierTermIsNotCommittedByCountingCopies` |  |
| A primary serves only after applying an entry of its term | `ResumesWritesWithinTheBound` | group, cluster (P5) |
| A commit needs two copies | `NeverCommitsWithOneCopy` | Raft, group, cluster |
| A commit waits for both standbys | `CommitWaitsForBothStandbysUntilTheTimeout` |  |
| A standby acknowledges only what it has flushed | `StandbyAcknowledgesOnlyWhatItHasFlushed` | Raft, group |
| A write of the log is flushed | `ResumesWritesWithinTheBound` | group, cluster (P5) |
| A failed flush stops the member | `StopsTheMemberAndLeavesNoHoleInItsLog` | group |
| A frame that a failed flush left in the cache is written again | `StopsTheMemberAndLeavesNoHoleInItsLog` |  |
| Frames are checksummed | `RepairsDamageAtAnyOffsetFromThePeers` | group, cluster |
| A damaged frame is not skipped | `RepairsDamageAtAnyOffsetFromThePeers` | group, cluster |
| A member that lost committed entries elects no log without them | `ElectsNobodyWhenEveryCopyOfACommittedEntryIsDamaged` |  |
| A replaced member is refused | `ReplacedMemberThatWasOnlyPausedCannotSplitTheGroup` |  |
| Files carry the cluster's ID | `RefusesTheFilesOfAnotherNodeOrCluster` |  |
| A standby that hears its primary refuses pre-votes | `StandbyThatLostOnlyItsLinkDoesNotDisturbThePrimary` |  |
| A primary without a majority steps down | `NeverCommitsWithOneCopy` |  |
| A primary whose flush hangs hands over | `ResumesWritesWithinTheBound` |  |
| A data primary that cannot reach the manager hands over | `WritesResumeAndAReportSurvives` |  |
| A data primary that the coordinators cannot reach hands over | `WritesResumeAndAReportSurvives` |  |
| A manager primary that the coordinators cannot reach hands over | `WritesResumeAndAReportSurvives` |  |
| The log is truncated only below the durable index | `MemberZeroWinsAfterTheWholeGroupLosesPower` | group, cluster (P5) |
| The durable index stays below every undecided prepare | `PreparedWritesSurviveAFlushOfLaterEntriesAndARestart` | cluster (P2) |
| The durable index advances only after a flush of the store |  | cluster (P5) |
| Replay does not store a commit again | `ReplayDoesNotRepeatAStoredCommit` |  |
| Versions above the horizon are kept | `PinnedSnapshotOutlivesItsSession` | cluster (P2) |
| Versions that a pinned snapshot sees are kept | `PinnedSnapshotOutlivesItsSession` | cluster (P2) |
| Superseded versions are removed when their snapshot ends | `PreparedWritesSurviveAFlushOfLaterEntriesAndARestart` | cluster (cleanup) |
| A pinned snapshot outlives its session | `PinnedSnapshotOutlivesItsSession` |  |
| A snapshot below the horizon is never newly pinned | `SnapshotThatLapsedIsNeverServedAgain` |  |
| A replica's horizon never decreases | `OlderCleanupRecordChangesNothing` |  |
| A snapshot that is not retained is refused | `SnapshotThatLapsedIsNeverServedAgain` | cluster (P2) |
| A snapshot read needs a witness | `RejectsAnotherTerm` |  |
| The witness has the primary's term | `RejectsAnotherTerm` |  |
| The witness has the primary's generations | `RejectsOtherGenerations` |  |
| A recovering member is no witness | `OnlyAStandbyThatHasRecoveredAnswers` |  |
| The primary is not its own witness | `NeverAsksThePrimaryAsItsWitness` |  |
| A caller does not join the outstanding witness round | `WritesResumeAndAReportSurvives` | cluster (P1) |
| The primary's late reply does not count for a later witness round | `LateReplyOfThePrimaryDoesNotCompleteALaterRound` |  |

## After the speed work

Seeds 1 to 100,000 pass on 848a092. The workload has gained client retries and provisional first statements, so a seed no longer runs what it
did before; a second model found each change at least as strict. There are now 93 mutations. The 20 that concern witnesses, early prepares,
provisional snapshots, stalled stores, the standby quorum and the log's flush were run, and each was detected. The other 73 were not run again.

The simulation missed [the one safety bug of that work](round-trips.md), which a reader found. Two scripted interleavings now cover it.

## SQL in the simulation

Version 0.1.0 passed all of the above, and yet lost writes beside DDL, admitted orphans, repeated sequence values and crashed on a
disconnect. Those faults were in layers that the simulation replaced. One more, rows missing on a recovered member, was in code that it ran.

### The checker

| Option | Why not, or why |
|---|---|
| Record each snapshot, as the first checker does | Asking a session for its ID or snapshot turns off its retries and provisional snapshots, which are the paths to test |
| Run a model database in commit order | Needs the manager's internal order, and a search for transactions whose results were lost |
| Invariants only: totals, no orphans | Misses stale reads, temporary violations, and an error for a statement that committed |
| **Tokens in the rows, and a graph of snapshots and commits** | Chosen, and the only one built. It sees what a client sees, so it survives changes to how snapshots are taken |

Each read orders its snapshot after some commits and before others. The checker keeps the earliest possible time of each, and fails on a
cycle or when a time passes its response. Errors are reads too: the detail of a check violation has the row's tokens. Indexes, constraints
and columns are named after tokens and read through a view, so "an error means no effect" needs no special case for DDL.

It is sound but not complete. A deletion whose result was lost excuses the absence of any row that it could have matched.

Fragment IDs come from a counter of the process and appear in messages, so a seed's trace would depend on the seeds before it. Each seed
runs in a forked child instead, which needs no change to the product, and lets a batch continue after a crash.

### What it finds

Failing seeds of 1 to 200 with one rule removed. All but the last were also found on the code before their fixes, and without a mutation all 200 pass.
The first two rows are of the final workload, the others of the commit before it.

| Removed rule | Seeds | First | Category |
|---|---|---|---|
| DDL consumes the changed tables that its transaction read | 26 | 2 | real time, isolation |
| A foreign key check depends on the referencing table's definition | 7 | 87 | constraint, real time |
| A row lock depends on its table's definition | 16 | 14 | lock, real time |
| A counter operation depends on its owner's definition | 42 | 9 | sequence |
| An interrupt does not end the commit of an online build | 4 | 17 | aborted read |
| A retry that is interrupted keeps its acknowledged savepoints | 36 | 1 | unexpected error |
| A retry does not wait between checking its checkpoint and rewinding to it | 8 | 8 | crash |
| A prepare logs a marker for each lock without a write | 67 | 3 | lock, isolation, real time |
| The overlay skips a write set from the moment that it is stored | 2 | 120 | real time, unexpected error |

CI's 60 seeds therefore miss two of them, which rely on their scripted tests. One case was new: an online build succeeded, its builder's
own commit then failed because the manager session had expired, and the client got 40001 for an index that existed.

Table locks brought two more. A step of an online build that lost a deadlock was retried 400 times while its builder kept the lock that
caused the cycle, which stalled the table for over 20 s; the build now ends instead. After that fix, 2 of 400 seeds still had a client
that waited for 60 s with no fault active. That cause was not found.

Three of the known faults did not appear at first. Each showed something that the simulation lacked:

| Fault | Attempt | Failing seeds |
|---|---|---|
| A disconnect during a retry | Disconnects at random times, with bursts of whole transactions | 0 of 160 |
| | The close and the manager's reply must fall into one turn, and a simulated turn takes at most 40 µs. So pause the coordinator at the disconnect | 1 of 800 |
| | The reply must come first: pause, and disconnect at the end of the pause | 11 of 800 |
| An orphan after DDL on the child | Random pauses between statements | 0 of 800 |
| | `pg_sleep` after the snapshot | 1 of 800 |
| | The next transaction is DDL and a child of the sleeper's parent | 7 of 200 |
| Rows missing on a recovered member | Promote each restarted member, or one whose store hangs | 0 of 800 |
| | More batches, and long reports in only half of the seeds: a key spills only once its deletion is stored | 0 of 800 |
| | Slices of up to 10 ms on that member, since computation is free in the simulation | 0 of 800 |
| | A quarter of the faults: the median seed had committed only about 70 writes, and now the mean is 240 | 0 of 800 |
| | End every run with such a promotion under load, and a read of all rows | 7 of 400 |

Three failures were faults of the test. A probe of 40 interactive inserts, and one that prepared thousands of locks in one-byte parts,
took more than the 10 s of P5. And with batches of a few hundred bytes a standby never caught up under load, so it could not be promoted.

### What remains of the small language

A seed with SQL takes about 0.4 s, several times as long, and its checker cannot see IDs, snapshots or recorded outcomes. So the first
simulation stays, for P4, for the settling of outcomes and for the scripted interleavings. Its counters and its truncation are gone: SQL covers them.
