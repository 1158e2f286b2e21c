# Review of the restructured transaction layer

Model-run, by a tester that did not write [the change](transaction-layer.md) (650f447d and 08546653). It compares the code with 85d957d2.

**Verdict.** Four of the five decisions have one owner. What a retry retains is chosen in one place, but five files end that retention. The review found five regressions, all of progress or limits, and all are fixed. It found no wrong result.

## Three traces

**An interactive transfer** (`BEGIN`, two updates, `COMMIT`, at REPEATABLE READ).

1. `Session::BeginStatement()` creates the attempt's mark in `UndoLog`. The flush after `BEGIN` removes its checkpoint, so there is no retry.
2. `StartPortal()` decides that the first update needs a snapshot. `RunProvisionally()` sends it under the cached one, while `MoveSnapshot()` fetches a confirmed one. `ScopeStack::ChooseReadMode()` chooses each request's snapshot, and only `ReplaceSnapshot()` moves it.
3. `RecordResponse()` fills the transaction's `ReadSet`. If the provisional statement has failed, `UndoTo()` and `RollBackToCommand()` undo it, and it runs again.
4. A changed row fails the second update, and becomes `Attempt::conflict`. After an unlocked read, a missed holder calls `Attempt::Fail(kOutdatedRead)`.
5. `TwoPhaseCommit::Commit()` calls `CheckReads()`, and so `ValidateReads()`. A rejection passes `Attempt::Fail()` too.

**A function call at READ COMMITTED** (`UPDATE ... SET x = f(id)` in an open transaction).

1. `ExecuteWithRestarts()` creates a statement's mark, and `StartExecution()` pushes a `kStatement` scope.
2. The call's `RoutineScope` joins that statement, so its deferrable writes are recorded in that scope.
3. Before any other query, `Separate()` pushes a `kRoutine` scope. Each query then takes a snapshot, and one that locks pushes its own `kStatement`. A late response finds its scope by ID.
4. `FinishExecution()` pops the scope, and carries out the verdict of `ValidateReads()`. A restart rolls the groups back, calls `UndoTo()`, and takes a snapshot.

**A retry** (one query string: an advisory lock, a scan, and an update of a row that has changed).

1. The update locks first and meets a newer version. The scope is outdated, but the statement runs on to lock its rows. `CheckReads()` then calls `Attempt::Fail(kOutdatedRead)`.
2. `Session::ShouldRetry()` asks `CanRetry()`. `Rewind()` calls `UndoAttempt()`, and the input is handled again.
3. `TakeSnapshot()` calls `Retry()`. `PlanRetry()` returns `kLockedRows` and `kAdvisoryLocksBeforeRows`. `RetryRunner` gives both to `RetainedLocks`, and then aborts.
4. The new attempt's snapshot follows those locks. Its own request takes the advisory lock over, and the commit releases the remaining rows.

## Owners

| Decision | Owner | Others that take part |
|---|---|---|
| Which snapshot | One: `ScopeStack` | The session decides only when to ask for one. `RoutineScope` saves the decoded catalog beside it |
| Whether reads count | One: `StatementScope::HasOutdatedRead()`, within `ValidateReads()` | `RecordResponse()` applies that test early. `RunProvisionally()` has its own test for the first statement's plan, and `TransactionLocks` one for the holders of global locks |
| That an attempt has failed | One: `Attempt::Fail()` is the only writer | A statement's error sets only the cause or the conflict, which a rollback clears |
| What is retained | Chosen by `PlanRetry()` alone, but **not ended by one owner** | `HandleOutcome()` calls `PlanRetry()` a second time, without the global locks, because its participants cannot wait. `RetryRunner` adds `changed_rows` by a rule of its own. `ReleaseRows()` and `ReleaseGlobalLocks()` have 15 calls in five other files, although the README gives those decisions to `RetainedLocks` |
| What is undone | One: `UndoLog` | `ResetState()` clears what ends with any transaction. A savepoint keeps its catalog and command ID beside its mark. `UndoStatementLocks()` undoes a failed statement's session locks |

The review left the fourth row unchanged. Those calls have since become the events of `RetainedLocks::HandleEvent()`, and both functions are private.

## The four old undo paths

| State | Savepoint | Statement restart | Provisional statement | Retry |
|---|---|---|---|---|
| Variables, modes, pending checks, channel commands | Same | Same | New | Same |
| Portals | Same | Kept, as before | Kept, as before | Same |
| `currval()` and output | Kept, as before | Same, and new for deferred checks | New | Same |
| Prepared statements | Kept, as before | Kept, as before | Kept, as before | Same, but freed too late |
| Session-level locks | Kept, as before | Irreversible, as before | Kept, as before | Same, and new for `RewindToFail()` |

## The 65 old rules

Each was checked against the diff, by reading. A rule whose code has only new names was not derived again. Two had lost a part, which are the first and the third regression below.
The README had also dropped an exception: an attempt that has inherited all its rows can deadlock with one that locks in the same order. A probe resolves that, and the victim is retried.
`WholeLockOrderTest.TransfersWithAScanNeverDeadlock` meets it in 1 of 250 new seeds (730003), and in 1 of 300 before the change. The README names it again.

Three differences are deliberate or harmless, and stay:

- Once a routine has separated from its statement, the statement's later executions share no writes either.
- A writer's first statement at READ COMMITTED checks for a deadlock with a table lock at the slower interval of its later ones.
- `kKeepLocks` applies only to an attempt that is one-shot.

## Regressions

| Symptom | Cause | Test |
|---|---|---|
| A loop on inconsistent values ran until `statement_timeout`, and held its rows | The limit of 16 queries did not cover deferred triggers | `RetainedLocksTest.LoopOfADeferredTriggerEnds` |
| The same | Each call in a loop's expression had its own limit | `RetainedLocksTest.LoopThatCallsAFunctionInAnExpressionEnds` |
| An advisory lock that was retained after rows lost its timeout in the next retry | `RetainGlobalLocks()` reset the timer | `RetainedLocksTest.LateLockKeepsItsTimeoutAcrossAttempts` |
| 54000 for a `PREPARE` after `BEGIN; DEALLOCATE`, at the session's limit | The undo log kept the statement after its checkpoint had ended | `test_the_first_message_of_a_transaction_can_free_prepared_statements` |
| After 32 deadlocks, a READ COMMITTED statement would report its first conflict | Deadlocks without a limit counted as conflicts | `StatementScopeTest.UnlimitedDeadlocksDoNotCountAsConflicts` |

The same loop in a `DO` block [never ends in 0.5.0 either](bugs/retries/loop_on_inconsistent_values_never_ends.md), and is open.

## Runs

| Run | Count | Result |
|---|---|---|
| `simulation_test`, three random suites | 5,000 seeds at b2e9f5ec, and 2,000 with the fixes | No failure |
| `sql_simulation_test`, nine random suites | The same | No failure |
| `session_test`, five seeded tests, with the fixes | 5,200 seeds, of which 3,500 are of the protocol fuzzer | The deadlock above |
| The independent history checker under faults, profiles `routines` and `guards`, at b2e9f5ec | 60 s each | No violation |
| Eight clients that mix global locks, deferred triggers and calls per row in one-shot transactions, beside 0.5.0 | About 4,800 transactions | Balances, lock counts, `currval()` and mutual exclusion were right |

The last load ran beside 0.5.0 on an overloaded machine, so its figures are rough. With one lock order, it finished 2,214, 2,218 and 3,020 transactions in 15 s, against 2,535, 2,466 and 3,119.

**Unresolved.** If some clients take an advisory lock before their rows and others after them, both versions stall for seconds. Five runs of 20 s finished 248, 408, 424, 819 and 299 transactions, against 1,316, 1,592, 1,268, 569 and 463.
Switching off each of three new retry rules gave 232 to 1,016 in two runs each, and showed no cause. A simulation of that load would settle it.

Not run: cluster version 5, a rolling upgrade, and the random suites of archives, standbys, feeds and reports.

## Second review

Model-run, at ed1652a5, by a reviewer that wrote neither the restructuring nor [the provisional reads and sequence blocks](fewer-round-trips.md). That reviewer later wrote [the one-shot loops](one-shot-loops.md), which this does not cover.

**Verdict.** The three traces still hold, and each of the five decisions has one owner. It found no wrong result.

| Decision | Since the first review |
|---|---|
| Which snapshot | A provisional read gets a retained one from `StartProvisionalRead()`. `ChooseReadMode()` still chooses the rule of each request |
| Whether reads count | `ValidateProvisionalRead()` is a second pure function beside `ValidateReads()`. Each response goes to exactly one of them, by its `ReadRule` |
| That an attempt has failed, and what is undone | Unchanged. A rejected provisional read has had no effect, and only its rows are dropped |
| What is retained | Only `RetainedLocks::HandleEvent()` ends a retention. `HandleOutcome()` still calls `PlanRetry()` a second time |

*When* to ask for a snapshot has no single owner. Five functions of the session decide it from the plan's properties: `RunProvisionally()`, `TryProvisionalRead()`, `ChooseReadCommittedSnapshot()`, `CanUseCachedSnapshot()` and `NeedsConfirmedSnapshot()`.
For rows, a wrong choice there costs a retry, since the data nodes report what was read.

These cases were followed through the code, and each is handled:

- **Provisional reads.** An error from an old version; a response without a list; a resent read; a second round trip after the confirmation; a writer of unknown status; a spill; a snapshot below the horizon; a route or a map that changes; a global lock's holder; a function's query.
  On a data node, every visibility test of the overlay passes `GroupSnapshot::IsInFlight()`.
- **Sequence blocks.** A block that ends while its assignment is not applied; a resent batch; `setval()` and its reservation; returned values; a wrap-around; `ALTER` and `DROP`; a deposed primary; the positions that archives and standby clusters read.

One side effect stays. An insert with `nextval()` under the cached catalog draws before that catalog is confirmed, so DDL or a `REVOKE` that was just acknowledged can leave a gap.

| New seeds | Count | Result |
|---|---|---|
| `RandomReadCommittedTest.KeepsThePromises` | 400 | No failure |
| `RandomSqlTest.KeepsThePromises`, without and with resizes | 250 each | No failure |
| The first two at cluster version 5 | 100 each | No failure |
| `RandomSequenceTest` | 200 | No failure |

Not run: restores and standby clusters beside a busy sequence, and a rolling upgrade.
