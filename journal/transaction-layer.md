# One owner for snapshots, failures and undo

## The problem

A model-run review of 0.5.0 counted 86 boolean members in eight headers of the coordinator's transaction layer, 28 sites that set the fatal status, and four undo paths that restored different state.
Thirty of the 45 retry bugs involved a reservation, and each fix had added a case. Three starving retries were still open.

## Deletions: every candidate stayed

The review expected that several fast paths gain nothing. Each was switched off by itself, and timed alternately on the load that it was made for: 2 groups and one coordinator on 6 cores, 2 s per run, in transactions per second.

| Mechanism | Load | With | Without |
|---|---|---|---|
| A routine's writes within its statement's scope | READ COMMITTED insert of 100 rows with an audit trigger, 4 clients | 477, 472, 546 | 235, 227, 235 |
| The same | One row, 8 clients | 2,301, 2,322, 2,049 | 2,279, 2,133, 2,193 |
| Table-level read validation ("stable reads") | Pipelined transfer that reads a fee and credits one hot account, 64 clients | 8,349, 9,543, 7,442 | 450, 412, 496 |
| Dry run | Transfers on two hot rows, of which 2% overdraw, 64 clients | 8,928, 8,634, 9,210 | 6,742, 6,242, 6,070 |
| Early statements of an interactive transaction | A batch of 20 updates, 4 clients | 1,133, 1,158, 1,151 | 893, 801, 751 |
| Provisional first statement | Interactive transfer, 4 clients | 1,523, 1,397, 1,435 | 1,559, 1,404, 1,367 |
| Cached snapshot at READ COMMITTED | The same | 1,406, 1,557, 1,426 | 1,531, 1,317, 1,544 |

The last two save a round trip to the manager, which costs almost nothing on one machine. In `RoundTripTest`, an interactive transfer takes 6 round trips instead of 5 without the provisional statement.
The cached snapshot stays on its [earlier figure](interactive-hot-rows.md), 7.4 against 6.2 ms, which was not measured again. Neither were the write window and the guessed client retry, nor one-shot transactions with unlocked reads at READ COMMITTED.

So the expectation was wrong, and nothing was deleted. The three mechanisms with "no recorded gain" had only never been timed.

## What was built

- **`ScopeStack` and `ValidateReads()`.** A statement's execution and a volatile routine each push a scope, and a response is recorded in the scope that has sent it. That replaced swapping members in and out of a list of suspended runs,
  two structures that copied a run's flags for a policy class, and the session's copies of the one-shot, expired and running states. `tests/models/statement_scopes.py` has a counterexample for each of six rules.
  The session still has one RAII object for each call, `RoutineScope`, because it must restore its decoded catalog. The provisional first statement keeps its own function: it overlaps the confirmation of the *transaction's* snapshot, and so has no scope to restart.
- **`Attempt::Fail()` and `PlanRetry()`.** The causes are ordered, and the strongest counts. The first error counts, where some sites used to overwrite it. Four places used to choose the retained global locks at the time of a failure.
  They are now chosen once, at the retry, from counts. The variant for a statement that takes an advisory lock and reads a table lost its separate rules.
- **`UndoLog`.** One mark serves savepoints, statement restarts, the provisional statement and retries. State that is expensive to copy records its inverse instead.

| | Before | After |
|---|---|---|
| Boolean members of the eight headers, and of their successors | 86 | 37 |
| Writers of the fatal status | 28 | 1 |
| Lines of `coordinator/transaction`, `session/{state,routine,statement,query}` and `txn/transaction.h` | 14,952 | 15,320 |

The headers were `attempt`, `snapshot_validity`, `transaction_locks`, `retry_policy`, `read_committed_statement`, `distributed_transaction`, `transaction_block` and `routine_frame`.
Of the 49 that went, 21 were copies or can be derived. Another 21 were exclusive flags, and became the values of 8 enum members (the abort cause, the attempt's mode, the retained rows, the vote, the final request, the read rule, the isolation and the snapshot's state).
The remaining 7 became counts or optional values.

**The layer did not get smaller.** That goal depended on the deletions. What stands in the way is the table above: every path that would shrink it gains more than 5%.

The wallet was timed before and after on 8 cores of a busy machine (2 groups, 300 connections, closed loop), alternately, in two series. Single runs varied by over 10%, so these medians cannot resolve 3%. The optimization profile still had the old function names.

| Clients | 5 runs of 5 s, before and after | 9 runs of 3 s, before and after |
|---|---|---|
| Interactive | 28,236 and 28,881 | 25,023 and 25,425 |
| Pipelined | 38,309 and 40,188 | 38,575 and 37,322 |

## Starving retries

With one function for the plan, each open case needed one rule:

- A conflict on a row retains the global locks that preceded the rows. Before, the next attempt queued for the lock, which released its row.
- After conflicts on several rows, the attempt stays one-shot past `pg_advisory_lock()` and deferred triggers. Once it is outdated it still runs its functions' locking queries, and so collects all rows in one attempt.
  Its values are inconsistent then, so a loop on them might not end. It therefore runs at most 16 queries of each call.
- The rows that outdate such an attempt count as contended, and a rejected commit queues for them.

The wait of a guessed retry despite `NOWAIT` stays: [two promises conflict there](bugs/retries/guessed_retry_waits_despite_nowait.md).

## Lock order

Neither known issue is fixed.

- **Requests after the 32nd.** An experiment detected inversions among those too, and made the third attempt sequential without a limit. Both its script and that of [the slow batch](bugs/hot_rows/sequential_retry_slows_bulk_update.md) passed.
  But the latter has its contended rows only at its start. A batch with one further on would again need a round trip per request, which took 9 to 15 times as long there, and hold its hot rows meanwhile. That is worse than a deadlock that a probe resolves, so the experiment was dropped.
- **Interactive pipelines.** Sending their statements one at a time avoids the deadlock, and costs 21 to 35% of a batch's throughput even on one machine (see the table).
