# Review of the fault tests that changed after 67159d07

A model-labelled review, by a reviewer who wrote none of the changes. It covers every changed or removed line of `tests/faults` and `tests/simulation`, and of the fault
tests in `tests/unit` and `tests/regressions`, up to 4059f7fb and 8141ef2f. The reviewer wrote the four replacements below.
"Fails without" means that the rule was removed from the source, and the test then failed.

## Replaced

| Test | Finding | Replacement | Fails without |
|---|---|---|---|
| `UpdateOfAllRowsFinishesBesideTrafficInTwoAttempts` | Its `pg_sleep` hid schedules. Without it, 8 of 120 seeds take three attempts. In each, the first attempt is the youngest of a deadlock; in 7 the winner sent its first request later, with a lower prefetched ID. That is the documented rule, and only finitely many IDs are lower. The test and docs/architecture.md claimed too much | No sleep. Exactly two attempts, and one more for each that lost a deadlock to another older transaction, as seen in the messages. Passes 120 of 120 seeds | The locks of an outdated attempt; the age of a retry |
| `ThirdCopyTest.AcknowledgementFollowsTheThirdFlush…` | Failed on 20 of 200 seeds. In the traced one, the notice arrived after 61 ms, but the decision queued behind a frame of session heartbeats, and each frame takes two flushes of 20 ms. The test was wrong | The manager's flush takes 10 ms. The limits of 60 and 80 ms stay. Passes 500 of 500 | The wait for the third copy; its overlap with the decision |
| `ThirdCopyTest.OneNoticeCoversTheVotesOfABatch` | Failed on 105 of 200 seeds. Its prepares arrived in different turns, and so formed two batches, which rightly got two notices. The test was wrong | The primary receives them in one turn. Passes 500 of 500 | One notice for a batch |
| `RecordingClient` | It required a failed block after an 08007 that replaces the statement before `COMMIT`. docs/clients.md promises an idle session, and `TransactionBlock::HandleError()` ends the block | The check of 67159d07. 600 runs pass, but few get 08007 | Not run |

The scrubber's extra random number (0f01d9cf) only selected other schedules of the two `ThirdCopyTest` cases, and a0c8bd0f hid them again.

## As strict as before

| Change | Why | Fails without |
|---|---|---|
| `SlowStandbyRejoinsWithExponentialBackoff` times the whole transfer | The limit is the same, and a transfer without the standby stays below it | The rejoin after the longest backoff; the doubling |
| The SQL checker's snapshot for each statement | Under snapshot isolation all statements have index 0, which is the previous instant with the previous bounds | Of 30 seeds: the write conflict, 26; the wait for a prepared write, 17; the repeated lookup, 13 |
| `cluster/history.cc` sorts writers by commit, and exempts whole transactions | Any other writer must still see its predecessor, and then both orders agree. Whole transactions are new here. The reads of those that abort are checked only with SQL | The same: 30, 11 and 10 |
| `ChainedCommitTest::StartChain` lets its head run first | It still requires a chained response | The wait for predecessors; the manager's deferral |
| `AbortOrWithdrawalClosesTheChain…` replaces `…RemovesAllDependentsAtOnce` | The rule changed on purpose: dependents keep their locks. Both earlier assertions remain. The immediate release is no longer promised | The closing after an abort; that after a withdrawal |
| `memory_store.cc`, `has_row_cache` | The defaults are the earlier constants | Read only |
| `OutageTest`, "cannot receive" | It has the limit of a silent fault, which is lower | Read only |
| `tests/faults`, the workloads, `GenerateReplicationOptions` | They add clients, faults and checks. No limit changed | Read only |
| The removed tests of `DeltaFeed`, `AddDeltas` and `ConnectLocally` | That code is gone | Read only |
| `mutations.toml`, `group_state_test`, `manager_state_test`, `snapshot_test` | They follow moved or renamed code | Read only |
| The fault scripts of `tests/regressions` | Only paths, comments and the addresses of namespaces changed | Read only |

## Other seeds

All scripted tests of `session_test` and `simulation_test`, except `OutageTest`, ran under about ten more seeds. Two further tests failed:

- `OrderedLockTest.PausedRequestResumesWhenAnotherGroupStaysUnreachable`, on all. Since 4a1262e7 it passes 20 of 20.
- `OrderedLockTest.WaitBehindTheClaimsOfAPausedCoordinatorEndsAtTheLockTimeout`, on 4 of 20 at 4a1262e7. Its 55P03 comes after about 1 s with a `lock_timeout` of 50 ms. This review did not find the cause.

## Second review, up to c679a68f

A model-labelled review, by a reviewer who wrote neither the four replacements nor the later changes of `tests/faults` and `tests/simulation`.

| Change | Verdict | Fails without |
|---|---|---|
| `WaitBehindTheClaimsOfAPausedCoordinator…` (3a8f8a3c) | **It was weaker**: it checked nothing in up to 9 of its 20 trials, so it passed when every fifth transaction ignored `lock_timeout`. The reviewer added that a trial without a timeout has all responses of the data nodes, and then commits. Passes 40 of 40 seeds. The wait for a predecessor's commit stays exempt, as docs/clients.md says | The timeout of every fifth transaction |
| `UpdateOfAllRowsFinishesBesideTrafficInTwoAttempts` | It allows more than two attempts, but the count stays exact, and each further one needs an observed deadlock with another older transaction. Stricter than with the sleep | The locks of an outdated attempt; the age of a retry |
| `AcknowledgementFollowsTheThirdFlush…` | As strict. A decision after the third copy would take 80 ms or more, as long as a manager's frame takes two flushes | The wait for the third copy |
| `OneNoticeCoversTheVotesOfABatch` | As strict. The pause only establishes the premise | One notice for a batch |
| `RecordingClient` | These lines equal those of 67159d07 | Read only |
| Zones (636aea16) | As strict. Existing faults keep the outage limit of 10 s, and those of a zone have 3 s. `expect_return` has the same loop and limit | Read only |
| The fixture of `OrderedLockTest` (30746eb7); `PrefetchIds`; `mutations.toml` | As strict. Existing tests keep their round trip and their 60 clients. One mutation went with `LockRelease::kWithoutPrepare`. The rest follows moved code | Read only |

A third model-labelled review read the two added assertions (e2526017), and found the test stricter with them. Unlike its first version, it still accepts up to 9 of 20 trials that commit instead of timing out.

## The snapshot of DDL before the first query

SQL seed 618300 of c679a68f failed with an isolation cycle. T41 dropped a constraint and rolled that back to a savepoint. T178 then dropped it, updated an account and committed, while
T41's first query, an update of that account, waited for the table and then succeeded. [The manual](../docs/locks.md#locks-and-the-snapshot) has allowed that since before 67159d07: DDL is no query, and a first
query that waits for a table takes a new snapshot. All of T41's rows came from one snapshot. The checker was wrong to give the DDL the same one.

| Option | Verdict |
|---|---|
| Fix the snapshot at the DDL, as PostgreSQL does | A migration would get `40001` whenever it waits for its second table |
| Give all DDL its own snapshot in the checker | Would no longer check that the first query otherwise keeps it |
| Its own snapshot only before the first query, and only if further DDL or a lock follows, or another transaction with a table lock overlaps that query | Chosen. It also precedes the DDL's response, which was not checked before, and the queries' snapshot |

Four pairs of an accepted and a rejected history cover these conditions.

## Fourth review

A model-labelled review, by a reviewer who wrote none of these changes.

| Change | Verdict | Fails without |
|---|---|---|
| The snapshot of DDL (c11ac4c7) | The checker was wrong: the manual of 67159d07 allows that renewal. All rows still come from one snapshot, and only a `DROP` before the first query gets another. It accepts slightly more than the manual does, because any overlapping DDL counts as a possible wait, on any table. Four of its pairs of histories reject the other cases | Read, and its histories were run |
| The last assertion of `WaitBehindTheClaimsOfAPausedCoordinator…` (e4df82e2) | Stricter in time: every trial needs its reply before the coordinator resumes. It newly accepts 55P03 without a group's timeout, which is the changed rule. It does not check that this comes no earlier than `lock_timeout`, and neither does `LockTimeoutEndsTheWaitForAPredecessor` | `lock_timeout` in the wait for a predecessor: 6 of 20 trials |
| `MayPrecedeItsSnapshot`, which came with the [handovers](lock-handovers.md) | **It was weaker**: it accepted a `DELETE ... RETURNING` of an undecided row, any late snapshot of a locking read, and a commit before that of the row's earlier writer. The reviewer restricted it to an `UPDATE` of one row, whose snapshot precedes the next read without locks. Every other statement's snapshot precedes its response again. Nobody else has reviewed that | Three new rejected histories |
| `SnapshotThatLapsedIsNeverServedAgain` (1be02e3e) | As strict. A pause alone no longer lets a snapshot lapse, so the test also closes the links. Its assertion and its durations are the same | Read only |

## The removal of the handovers

`MayPrecedeItsSnapshot` is gone, so the snapshot of each READ COMMITTED statement precedes its response again. The checks that had compensated for it stay, and an update must now also see each earlier
holder that only locked its row. The two histories of an early update that the checker's tests accepted are now rejected ones. `CommittingHolderTest` has the cases of `LockHandoverTest` that need no early answer.
The 15 mutations of the removed code went with it.

## Fifth review

A model-labelled review, by a reviewer who wrote neither change.

| Change | Verdict | Fails without |
|---|---|---|
| The removal of the handovers (f8230094, ea9f519d) | At least as strict as 67159d07: each of its edges remains, and each READ COMMITTED statement has a snapshot before its response. `tests/faults`, the workloads and the limits are unchanged. Every rejected history stays rejected, two of them by an earlier check | Read only. An independent checker with the same rule found 17 violations in 7,900 transactions of 904e18fb on real processes, and none in 18,873 of 5a3ba08e |
| `CheckAfterALockSeesTheHead` became `OtherSessionSeesTheHeadAfterALockingRead` (f40d8f29) | Stricter for the lock, which must now wait. **It dropped** the check that the same transaction's next read sees the holder, and f8230094 dropped that for updates too. The reviewer added it to every case of `CommittingHolderTest` without an error | Read only |

## A parent that is inserted after a rewrite

Seeds 900764 and 901045 of 7a4642eb were valid histories that the SQL checker rejected. A transaction rewrote `parents` and then got `23503`. The parent's inserter and deleter had
both sent their commits, but waited for the table until that transaction had ended. The checker assumed that a missing parent with a possible deleter had been deleted.
It now requires that only if the insertion is known to precede the statement. If the parent is seen later, it requires the insertion to follow the statement.
`InsertionAndDeletionCommitAfterARewrite` has both cases, and all earlier invalid histories are still rejected.

A model-labelled review by another reviewer agreed that the checker was wrong, but found the change **weaker than needed**. It accepted a missing parent whose insertion was acknowledged between
the rewriter's snapshot and its rewrite, although a rewrite copies the newest rows. The earlier rule now applies whenever the insertion is known to precede the rewrite's request.
`RewriteMissesAParentThatIsNewerThanItsSnapshot` failed before that. Nobody else has reviewed it.

The same reviewer tested [the fix of seed 840539](bugs/ddl/removed_index_rejects_update.md) on real processes. A unique index build was canceled while a statement waited for a row, and another writer then changed its next row.
Of 84 combinations of index, statement, isolation level and pipelining, 904e18fb gave a false `23505` in six, and 2b1dd0e9 in none.

## Sixth review

A model-labelled review of the other changes from 904e18fb to 92d182d0, by reading. Of the tests that are newer than 904e18fb, it covers the changes since f06f4ab0.

| Change | Verdict |
|---|---|
| `IsInsertedBeforeRewrite` (06e10463) | **Still weaker than 904e18fb**: it accepted a rewrite that waits for a parent's inserter and then misses the parent. The reviewer moved its bound from the rewrite's request to its response. `RewriteMissesAParentWhoseInserterItHasAwaited` failed before that. Nobody else has reviewed it |
| `client_set.h`, from `parallel_report_test.cc` | As strict: the same clients, pauses, order of random draws, accepted errors and timeout |
| `archived_run.h` and `CopyDisks`, from `archive_test.cc` | As strict: every assertion and duration is the same |
| `kShapes` of `round_trip_test.cc` | Stricter: two counts are lower |
| `FaultInjector::TransferPrimary` (74c14fc6) | No check differs. A quarter of these faults now drain first, so immediate handovers are rarer, and a seed gives another run |
| `mutations.toml` | The rule for a read under a cached snapshot became four, one for each validation. Five entries follow their changed source lines |
| The total of `FeedReplica` (7ec53bfb) | The check was wrong, because that workload also changes single accounts. The comparisons with snapshots and the foreign keys remain, and a second commit of one ID is now rejected |
| `FeedConsumer::CopyTables`, `AssumePublishedTables` | No check differs. The feed's workload avoids a documented `0A000`, and the other workloads make the same draws |
| `ErasureTest.WaitsForAResize` (88b4a7d0) | **Weaker in time**: it allows 11 simulated minutes instead of 1, because a raised rate of a resize applies only after the current delay. That is fixed, and the test has its original form again |
| Shared deltas, `refused_connectors`, `StartErasure`, the standby's options, `RowChange` arguments, the suite `random feed` | No check differs |

The reviewer also moved `FAULTS` and `inject_fault` unchanged from `test_constraints_under_faults.py` to `signal_faults.py`.

## Review of the rule for a parent after a rewrite

A model-labelled review of 87494587, 06e10463 and f43b0d1e, by reading. The reviewer wrote none of them.

| Question | Verdict |
|---|---|
| Is f43b0d1e right? | Yes. It only adds rejections, and those histories are invalid: an inserter cannot commit while the rewriter holds the table lock, so the copy contains each insertion that precedes the rewrite's response |
| Is the checker as strict as that of 67159d07, except for valid histories? | **Not in one case.** `IsInsertedBeforeRewrite` uses only the rewriter's snapshot, the inserter's acknowledgement and reads of the parent itself. If only a third transaction's read of another row shows that the inserter committed before the rewrite, a false `23503` is accepted |
| When does that matter? | Only if the insertion is newer than the rewriter's snapshot and still unacknowledged at the rewrite's response, and a deleter of the parent has already sent its commit. Without that deleter, 67159d07 accepted the same error |
| Did READ COMMITTED (882dae07) weaken `row_checker.cc`? | No. It passes the statement instead of its transaction, and under snapshot isolation both have the same snapshot |

The gap is open. To close it, a later observer must order the insertion after the rewrite's response, not only after the snapshot. `TransactionOrder` cannot yet raise the lower bound of a commit to an event.

## Review of the changes from 3f5e11b6 to 4f6b0ab3

A model-labelled review, by reading. The reviewer wrote none of these changes.

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| `test_restores_before_during_and_after_resizes` (a21de30d) | Yes. It expected the refusal of a point after a switch, which 701ad3bb made restorable | **Weaker in one case**: the refusal is now checked with `--standby`, and nothing is expected of a plain restore to that time. `RestoresTheCommitsAfterAResizeWithoutALaterOne` covers the latest point in a simulation, but not `--time`. The added wait weakens nothing |
| `AppliesACommitThatBeganBeforeItsBaseBackup` (4783ede0) | Yes. It expected a standby to stop although the archive had the records | Stricter: the same error while those records are missing, then a promotion and every row |
| `StopsAtAResizeAndCanBePromotedByForce` | No | As strict: `ExpectPromotionIsRefused` has the same calls and assertions |
| `RestoresWholeTransactionsAndIssuesNewIds` (08a98e70) | No, but it accepted every gap | Stricter: `GapObserver` rejects a gap whose entries a member could have uploaded |
| `archived_run.h` | No | Stricter: `FindDefects()` covers each backup's groups and incarnations, and plans the restores. The plan's group count differs from the backup's only after a switch |
| `test_a_transaction_has_its_net_changes` and the test of a large `COPY` (ff329475) | Yes. PostgreSQL sends a row that one transaction inserts and deletes | As strict: every change is still compared, with the order of the kinds. No test keeps the old expectation for cluster version 4 |
| `test_cluster_version.py`, `tests/next_release` (77efbd0b) | No. The binary's highest version has changed | The same assertions, from version 5 to 6. **No test on real processes rolls from 4 to 5**, the only step that changes formats |
| `SqlWorkload`'s `has_published_tables` (7436ff66) | Yes. Its first transactions could get a documented `0A000` | No check differs. Only the order of statements in those transactions does |
| `mutations.toml`, `run_mutations.py` | No | Stricter: two entries follow their source lines, and the others are new |
| `FinishBuild` in `ddl_editor_test.cc` | No | Stricter: it checks the new status |

The other changes only add tests. The cluster and SQL simulations never activate version 5, so their faults do not reach transient rows or a log's repair from peers.

## Review of the decoder fuzzer's change (5081f730)

A model-labelled review, by reading. The reviewer did not write the change.

The old test was wrong: it ran at cluster version 4, where `Encode()` panics by contract on a valid value of version 5. The new one has the same 14 checks at the highest version.
Neither checks that bytes of version 4 encode again at version 4.

## Changes for the hot rows

Their review follows the table.

| Change | Why | What it checks now |
|---|---|---|
| `hot_rows/read_before_fee_transfer_stops_commits` and `serial_entry_after_fee_transfer_deadlocks` | They compared rates, which depend on the machine's load | The same clients and transfers, in phases of a fixed number of commits: no error, at most one deadlock per 1,000 commits, and at most 3 and 2 retries per commit. Afterwards, under 5% of plain transfers are retried. The second adds `NOTIFY` and a deferred trigger |
| `hot_rows/disconnects_stop_commits_on_hot_rows` | The same | At most one retry of another transaction per disconnect, and no error |
| `ReadCommittedTest.OldestWholeTransactionYieldsOnlyEightTimes` | It expected `40P01` between transactions that lock in one order | The same limit of 8, with the whole transaction's statements in the opposite order, so that the cycles are the application's |

A model-labelled review, by reading and by runs of the three scripts. The reviewer did not write these changes, but wrote the corrections below, which nobody else has checked.

- **The scripts were weaker in three places, which are corrected.** A phase that ran out of time passed with a single commit, so a stall without deadlocks or retries passed.
  The first script skipped its check of the recovery after a slow backlog, and the second ignored the errors of its backlog. Each checked phase must now finish within 90 s, and none is skipped.
  All three fail on 78f3819f, with 1,688 deadlocks, 1,198 deadlocks and 7,592 retries, and pass with the fixes.
- They are stricter than the rates in deadlocks, retries and errors. **They remain weaker in one case:** a slowdown that causes none of those and still finishes each phase within 90 s.
  The 10 s of recovery are checked only in simulated time, by `WholeLockOrderTest`.
- **They still need a machine that stalls no node for a second.** The first script failed in 1 of 6 runs with the fixes, at a load average above 120 on 32 cores: 3,382 dependent aborts and 2,023 retries
  in its last phase. That run's logs were not kept. [Later runs](bugs/hot_rows/read_before_fee_transfer_stops_commits.md#its-failures-on-a-starved-machine) show the 1 s timeout of a deferred commit. A pause of 1.2 s of a coordinator or a primary gives similar counts, and one of 0.3 s gives none. The limits are unchanged.
- `OldestWholeTransactionYieldsOnlyEightTimes` is as strict, by reading. It still needs exactly 8 yields, then `40P01`, and the whole transaction's commit with the same balance.
  The old one expected `40P01` from a cycle that only the parallel requests formed, which was the bug.

## Review of the outdated sequence test's change (b428ea72)

A model-labelled review. The reviewer did not write the change. It read the test, and ran its 12 cases on real processes, with the binaries from before and after the fix.

`SequenceChangeTest.AnOutdatedDefinitionHasNoEffectOnTheCounter` drew its first value inside the transaction. It now draws it before `BEGIN`, and takes its snapshot with `SELECT count(*)`.

- The old setup was wrong. Its DDL must now wait for that transaction, as `ALTER SEQUENCE` does in PostgreSQL 15, so the test would wait for itself.
- **The new test is as strict.** It has the same 12 cases, seed, counter position and assertions. Under both setups, the `40001` is the one for a changed sequence, so the new read of `t` does not cause it.
- No case calls an outdated definition after a draw in the same transaction. The lock now excludes that, unless the manager session has expired or the value was cached during the DDL.
  `sequence_then_table_migration_aborts_writer.py` covers the wait.

## Review of two scripts' races (adb91312)

A model-labelled review. The reviewer did not write the change. It read both versions, and ran the new ones once per binary at a load average of 80 to 120. It did not rerun the old ones.

- `archive/interrupted_restore_cannot_be_repeated`: **the old test was wrong, and the new one is as strict.** The old one polled for a path, so a descheduled script missed the window, and ended without a verdict.
  The new one kills the restore at the same rename, fails if that never happens, and has the same assertions. It shows the violation on 3f5e11b6, and passes with the fix. Its control passes on 3f5e11b6.
  It always stops after the first member's store, whereas the old one stopped at an arbitrary later point.
- `partitions/partition_fragments_overflow_link_cache`: **the old test was wrong, and the new one is as strict for this bug.** The 15 s included 600 logins, which took 5 to 6 s here, and a missing rate counted as 0.
  That the logins caused the reported 0 commits/s is plausible but unconfirmed, because the old script kept no output. A baseline of 0 also disabled the comparison, and is now an error.
  The clients, the statements and all three limits are the same. On 78f3819f it fails with 154 against 17,622 commits/s and a delay of 8.8 s. With the fix it has 18,864 against 17,769.
- **The partition script is weaker in one case:** with the fix, each load lasts about 2 s after the logins instead of about 10 s, so it would miss a slower growth of memory or a rarer stall.
  With the bug it takes over 4 minutes, and below 90 commits/s it would fail by its timeout instead of a violation.

## The probes have their own process

`test_writes_resume_after_the_loss_of_a_zone` failed in CI on d0d242a9: the five probes of the restarted coordinator resumed after 4.8 to 5.3 s, against a limit of 3 s. The other coordinators' outages were 0.5 and 1.4 s.

The test was wrong. Those probes shared an event loop with about 28 other clients, which all reconnect at once, and asyncpg computes the 4,096 SCRAM iterations of each login in Python, in 50 to 100 ms.
So the measured outage was the recorder's CPU time. Above 3 s, every login also reached its timeout and started again. CI kept no logs, so the evidence is a reproduction, with one run for each cell:

| Recorder | Nothing forced | The other clients' process shares a core with a busy loop | The probes' process does |
|---|---|---|---|
| One process for each coordinator | 2.1 s | 6.0 to 8.1 s, with the same five gaps as in CI | The same process |
| The probes in a second process | | 0.9 s | 1.8 s |

The clients, their timeouts, the faults and the limits are the same. A first attempt gave the password a verifier with one iteration, but SQL cannot change the configured role.

The run with 0.9 s failed another check, at a load average of 94 on 32 cores: 4 s after the last fault, a primary handed over because its round trips were slower than its standbys', which aborted one open writer.
That is the [rule for a degraded host](primary-placement.md), which an overloaded machine can trigger.

## `SharedDeltasTest.ManagerSendsEachDeltaOncePerCoordinator`

It aborted with a corrupted heap in a CI run, after unrelated fixes had shifted the simulation's random sequence. The workload then skipped IDs within the observed second. No delta describes a skip, so the manager rightly sent full snapshots.
The test's `std::get` threw, and a simulation cannot be destroyed from within an event.

The test now observes another second if a skip occurred, and fails on any full snapshot in a second without one. Its seed and its other assertions are the same.
With other seeds, 6 of 60 runs have fewer than the 100 deltas that it requires, and 5 of 60 at d0d242a9. That was not traced.

## `test_restores_before_during_and_after_resizes`

It failed once at a load average of 100: the refusal of a standby named the resize to 1 group instead of that to 3. It assumed that a base backup completes between the two resizes, and none had.
It now waits for that base backup. Its assertions are the same, and `archive/later_add_group_hides_removed_group` has resizes without a base backup in between.

## Reviews of the tests that changed after d0d242a9

Each is model-labelled, by a tester that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| The recorder's probes | See above | As strict, by reading |
| `SharedDeltasTest` | See above | Wrong before, and as strict. It fails without sharing, and with injected snapshots |
| `SnapshotValidityTest.EachAwaitedRequestRetriesAWholeTransactionOnce` | Replaced, because it asserted a bug | As strict on safety. It no longer has a wait in a later whole attempt |
| `InterleavingTest.SnapshotThatLapsedIsNeverServedAgain` | It used a bug to end a snapshot, and now waits 61 s | As strict. It fails with its mutation |
| `ReadCommittedTest.DeadlockOfAParallelStatementEndsAfterTwoProbes` | It waits until prefetched IDs have expired | It assumed an order of IDs that is not promised. As strict |
| `change_feed/table_that_leaves_stream_loses_changes` | One case expects the insertion that PostgreSQL sends | Wrong before, and as strict |
| `hot_rows/parallel_locks_deadlock_in_one_order`, `resize/copy_fills_volume_of_target` | Split, or moved to a support module | As strict |
| `links/mtu_black_hole_keeps_manager_primary` | One more attempt | Stricter. That attempt ignores a failed switchover |
| `RandomStandbyTest` | Its setup skips moments with a stalled upload | Weaker at first. It now skips only those two messages, and nothing for CI's seeds |
| `StandbyTest.AppliesACommitThatBeganBeforeItsBaseBackup` | It removes the new object of open writes | Weaker at first; the reviewer's correction is applied |
| The resizes of `tests/faults/run.py`, and `mutations.toml` | Additions, and entries that follow their code | As strict, by reading |
| `test_restores_before_during_and_after_resizes` | See above | As strict, by reading |

## Reviews of the tests that changed with strict input, trials and the end of cluster version 4

Each is model-run, by a tester that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `test_system_view_matches_postgresql` | It omits `is_insertable_into` and `is_updatable` | As strict: 0.5.0 had neither column, and it compares the other new ones |
| `test_dump_loads_into_postgresql` | It ignores the new form of the distribution's option | As strict. A new test checks that form |
| `RandomParallelReportTest` | Its reports are a parameter | As strict: the same reports, faults and seeds |
| `test_rolling_upgrade.py`, `test_cluster_version.py`, `test_stored_format.py` | Each version is one higher | As strict. A new test upgrades version 4 with a stop |
| `BaseBackupTest`, `SegmentRepairTest` | The branches and one test for version 4 are gone | As strict for every version that can be active |
| The archive scripts that start before `raise-version` | They start at version 5 | The same assertions. The bugs that only version 4 had can no longer show |
| `upgrades/prepared_statement_ignores_raised_version` | It starts at version 5 | Weaker at first: neither of its results changes with version 6. It now also checks one that does |
| `upgrades/prepared_statement_ignores_raised_version`, with its query on the collation `C` | An added check | Stricter, by reading: the earlier assertions remain, and the prepared query must be false before the raise and true after it |
| `RandomTrialTest` | It skips three assertions on plans below cluster version 6 | As strict, by reading: trials need version 6, which is the default, and version 5 has the same reports, faults and seeds |

## The restructured transaction layer

Model-run, by a tester that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| Three scripts in `regressions/retries` | They lost their `Open:` lines. Nothing changed in `tests/faults` or `tests/cluster` | Stricter, and they pass |
| `SnapshotValidityTest`, `RepetitionPolicyTest`, `RetryPolicyTest` | Ported to `ScopeStackTest`, `StatementScopeTest` and `RetryPlanTest` | As strict, except that `CanRetry()` and the maximum of two loss backoffs have no unit test. A simulation detects the mutation of `CanRetry()` |
| `RandomRoutineTest` | One more suite | Stricter |
| `mutations.toml` | The entries follow their code, and three are new | None was removed. Six of the moved ones were built, and each is detected |

## The archive and the change feed

Model-run, by a tester that did not write the first three changes, but wrote the others.

| Test | Change | Verdict |
|---|---|---|
| `FaultInjector::InterruptSeeding()` | One more fault, while a download exists | Model-run: stricter, by reading. No other fault or deadline has changed, but seeds draw differently |
| The simulation's `max_seeding_bytes_per_second` | 32 segments a second | Model-run: as strict, by reading. Downloads last longer, within the same deadlines |
| `FaultyStore` | Partitions of 32 bytes | Model-run: as strict, by reading. The same assertions now cover several partitions of each filter and index |
| `HashingMember` | Optional table files, and an optional delay of the installation | Model-run: stricter, by reading. It also checks that an installed directory has exactly the files of one checkpoint |
| `change_feed/publication_applies_from_its_statement` | Replaces `writes_before_publishing_are_omitted`, by the decision on the promise | Model-run: as strict for that promise, and it keeps the case of a default partition. It missed tables whose writes are logged, which `rows_deleted_before_publishing_are_sent` adds |
| `test_a_database_survives_a_restart_a_resize_and_a_copy` | It passes `--single-database` | Model-run: the same assertions, and a new test covers the default |
| The mutation of a standby's confirmation | Three entries replace it, because its code is gone | Model-run: as strict, by reading. The third removes the whole check |
| `archive/check_misses_damage_before_upload` | Its pattern for a table file, because partitioned filters changed the prefix compression of the properties | Model-run, by another tester: as strict, by reading. It flips a bit of the same block, and ends with an error if no chunk matches |
| `test_s3_archive_survives_a_hung_server_and_expires_backups` | It awaits a periodic expiry, and then requests a full base backup, because shared chunks took 44 s to expire | Model-run, by another tester: by reading, the same limits and assertions, and one more. Periodic base backups alone no longer have to free the first one's chunks; `PeriodicOnesShareOnlyStoredAndRecentChunks` bounds their sharing |
| `change_feed/repeated_unsent_truncation_exceeds_catalog_limit` | Its consumer has no `wal_sender_timeout`, because it is silent during each case | Model-run, by another tester: as strict, by reading. The workload, the assertions and the timeout of 30 s for a read are unchanged |
| `test_package.py` | It allows OpenSSL's libraries, and gives the demo its own `TMPDIR` | Model-run, by another tester: as strict, by reading. It now requires both libraries and the package's dependency |
| `ResizeTest::ExpectOutageOfSourceOnly()` | After 10 s of the outage, it accepts `57P03` beside `57014` | Model-run, by another tester: by reading, as strict for the first 10 s and for the available rows. Later it accepts either error, and `GroupBackpressureTest` requires the new one |
| `test_no_system_relation_has_a_stored_value_a_verifier_or_an_address` | It expects `42501` for the new view `snapshard_bucket_load` | Model-run, by another tester: as strict, by reading |

## Partial failures, slow hosts and pacing

Model-run, by a tester that did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `--force` in `test_status_start_and_stop_handle_paused_and_dead_nodes` and in four regression scripts | `cluster stop` now checks the quorum | Model-run: as strict, by reading. `--force` is the old command, and the test also asserts the refusal |
| The simulation's fault `throttle`, and `Endpoint::CheckHeartbeat()` | A node that ran since the last check is not silent | Model-run: as strict, by reading. A lasting pause still closes a link, at most one check later |
| `FailureDetectorExpiresSessionsByTheirLastSignal` | It skips `RecordOverdueTime` | Model-run: weaker at first, because it skipped every other command. It now skips only that one |
| `TurnPacerTest` and `PollingPolicyTest` | Merged into `PacingPolicyTest` | Model-run: as strict on the policies, by reading. One assertion is gone: that `CountRunnableThreads()` can read `/proc/loadavg` |
| `AdmissionControlTest`, `primary_placement_test.cc` | The limit of running statements is gone; a type was renamed | Model-run: as strict for what remains, by reading. The work on slow hosts changed nothing in `tests/faults` or `tests/regressions` |
| `PrimaryMoveTest.SeverePausesMoveAPrimaryWithinSeconds` | The interruptions of the pauses were shortened from 400 to 250 ms | Model-run: weaker than its first form. [Since restored](settled-placement.md#interrupted-pauses) |

## The grid's veto

Model-run, by a tester that did not write b3f98441.

| Test | Change | Verdict |
|---|---|---|
| `GridNeedsFrequentFastTransactionsOfClientsWithPauses` | Each case also asserts the veto, and five cases are new. One with a batch job of a hundredth of the requests replaces those of a tenth and a fifth | Model-run: stricter, by reading. The case of extreme think times is gone with the mean that could overflow. The run takes 900 ms in place of 1 s, to end at a time of the new grid |
| `ResponseTimeIsNoThinkTime` | It awaits the veto, where it asserted for 1 s that the grid stayed off | Model-run: as strict, by reading. If a response time counted as a pause, no client would become latency-bound, and the test ends no transaction, so no veto would come. That a veto ends the grid is asserted only on the policy, without sockets |
| `OneLongPauseDoesNotHideALatencyBoundClient`, `GridHintCrossesOneTrunkAndThenExpires`, `CarriesTheWritersGridDeadlines` | They also assert the veto | Model-run: stricter, by reading |
| `HolderOfAHotRowSuspendsTheTurnGrid` | The clock advances by 3 ms in place of 2 | Model-run: slightly weaker, by reading. The old step ended exactly at the polling deadline, so polling that lasted up to 1 ms too long passed this test. The deadline has since become 3 ms too |

## Two voters

Model-run, by a tester that did not write the [removal of voters](membership-model.md).

| Test | Change | Verdict |
|---|---|---|
| `FaultInjector::BeginDataLoss()` | In the seeds with a short `voter_removal_delay`, each member that lost data got the current generations | **Weaker, and it hid a loss.** See below |
| `GenerateReplicationOptions()` | About 60% of the seeds remove voters | As strict: it draws no further random number, and each fault and check is unchanged |
| "Only a term that was reported to this incarnation counts" | The edit follows the split of its condition | As strict: it still counts a Hello to any incarnation, and the random walk kills it at seed 1012 |
| "A restarted member waits for the terms of both peers" | The edit follows the new condition | As strict: one report suffices, as before, and seed 741 kills it |

Suppose that C is no voter, and A is replaced. Later B starts with an old disk and an old configuration, and the old A answers first. Its log has two voters, so B awaits nobody else, and they elect a primary without the commits since the replacement.
That needs no partition, and remains possible after C has returned. Release 0.5.0 awaited C, which knew A's successor. [A script](bugs/replication/replaced_voter_returns_beside_old_machine.md) shows it on real processes.

No rule within the group can help: B and the old A have exactly the states of an ordinary restart beside an absent C.

| Option | Verdict |
|---|---|
| A member with an old or empty disk awaits both peers | Rejected: it stops the group beside a dead host, and an image from just before the replacement does not look old |
| The replacement raises the term by a large step, so that the second group always loses | Rejected: commits of the second group would then be lost instead |
| B saves the generations outside its data directory | Rejected: the image of a whole machine is old in both places |
| Other groups confirm the generations | Rejected for the managers: with three hosts, the machines of A and B hold two members of every group, all equally old |
| **The agent starts a data member only after the managers have confirmed its generations** | Chosen. A data group serves nothing without the managers. If both wait for one host, their elections no longer overlap, which costs about 1 s |

The managers' own case needs a command, because the managers cannot replace one of their two voters. The commands [now refuse that](fencing.md). The simulation now gives a member the generations only while a replaced machine of its group runs
with two voters in its log, which is the agent's rule. In all other cases the peers must tell it, as at 0.5.0.

A second review, model-run and by reading, agrees that the first change hid a loss, and that no rule within the group can prevent it. The present exception is narrower, and still weaker than at 0.5.0, in two ways:

- `HasReplacedVoterOfTwo()` does not test the role, and the simulation has no agents. So it also gives the generations to a manager, which no agent does. Passing seeds say nothing about that bug; only its script covers that.
- The agent's rule is assumed there, and tested only on real processes: a data member does not start without a manager primary. It is off while the first manager that answers is at cluster version 5, as one on an image from before `raise-version` is. That case was not run. The rule now also holds on each host that has a saved membership.

## The other changes from 17036ba7 to 188a1440

Model-run and by reading, by a tester that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `FaultInjector::BeginDataLoss()` | See [Two voters](#two-voters) | Weaker than at 0.5.0, as said there. No random test loses two disks of a group at once, which the bug below needs |
| `replaced_voter_returns_beside_old_machine.py` | It accepts a refusal of `replace-member` | As strict under the new precondition, but no longer the same scenario: after a refusal there is no successor. The second group remains possible after a false confirmation |
| `test_zones.py` | `--old-data-destroyed` | As strict on zones. The refusal for the zone risk still runs without the flag |
| `tests/faults/run.py` | The checker reads two directories in place of all | As strict: every `HistoryWriter` writes to one of them |
| `test_constraints_under_faults.py` | `enable_seqscan = off` | As strict: it still asserts that the index is read |
| `test_standby.py`, `StandbyTest.FollowsAResizeOrStopsAtItBelowVersion6` | The standby must follow a resize | Stricter. The old assertions remain below version 6, in the simulation only |
| `RandomStandbyTest` | A variant with resizes | The old one draws the same numbers. The new one has an eighth of the fault rate on the source |
| `test_an_imported_snapshot_hides_later_commits` | 42P01 for a later table, in place of 40001 for the import | As strict for the new behavior |
| `test_migrate.py` | The load pauses 10 ms before each write, and 300 commits after each wait. The move back is killed at its phase, not at its first fence | **Weaker load than its first form**: a late step can run without writes, and no test has a source that outruns the stream. The checks are unchanged. The fences are now one transaction |
| `test_role_limits.py` | `max_query_memory` replaces `max_work_mem` | As strict: the sort still passes without the limit, and must spill with it |
| `RandomCallTest`, `RandomSqlTest` | Calls, increments and temporary tables | `RandomSqlTest` is unchanged. Only a connection with temporary tables may get a FATAL of class 08. A call's error of class 23 is not checked for its cause |
| `RandomTrialTest` | It became `RandomStatisticsTest` | As strict: the same faults, with five reports in place of two. Trials are gone |
| `SeverePausesMoveAPrimaryWithinSeconds`, `round_trip_test.cc`, `WithdrawnEarlyPrepareMakesItsIncrementPendingAgain`, `test_verify.py`, the mutation catalog | Tighter limits, and more cases | Stricter |
| `FirstClientRetryTest` | One provisional begin in place of none | As strict for the new behavior, with the same results |
| `start_reads_whole_retained_log.py` | It waits for the store before the restart | As strict for its bug: with the wait, a run on 0.5.0 reads 105 MiB and fails, and one on 20b0af5b reads 33 MiB. A start with a lagging store is no longer measured |
| `KeyPredicatesReadOnlyTheirRows` | An `OR` may take 8 requests and receive 8 rows, in place of 9 and 5 | Stricter on requests, and weaker on received rows, by one partial count for each group. The result and the rows read are unchanged |

### The fencing

With one lost disk at a time and a true confirmation, the review found no second group. Beyond that:

- Two lost disks need no replacement to [elect without the third](bugs/replication/two_old_disks_elect_without_third.md). That ran on real processes, and 0.5.0 passes it.
- By reading, a replaced machine with an empty directory and its old configuration can act as one of those two. The manual now says so.
- By reading, the refusal trusts the peers' logs. If the other voter has just lost its data, and the non-voter has returned, both show three voters, and the command replaces the only current copy. After a power loss the peers look the same, so the manual states that precondition.
