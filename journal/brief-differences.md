# Differences from the brief

The [list of promises](promises.md#where-the-documents-promise-less-than-the-brief) names 11 places where the documents of 45c4b11 promised less than the brief,
and 10 where they contradicted each other. A model compared each with the current source. A test named `*.py` without a directory is in
[tests/regressions](../tests/regressions).

The brief's fault model is one failed node per group, the loss of the manager primary, and coordinator crashes. "Allowed" means that the difference
remains, and breaks none of P1 to P5 within that model.

## Weaker promises

| | Difference | State | Reason or test |
|---|---|---|---|
| 1 | Two copies of a commit are guaranteed, not three | Allowed, but less than B3 says | Writes must resume within 10 s of a standby's failure, so no design with three members can always have three copies. Two survive any single failure (`ThirdCopyTest.CommitThatTheExcludedStandbyLacksSurvivesThePrimary`), and a healthy group acknowledges after three. The rest is a choice for latency: the exclusion after only 20 ms, the visibility before the third copy, and the manager's wait for one standby. A configuration of 0.1.0 keeps its explicit `second_standby_wait_ms = 0`. |
| 2 | Two lost directories lose the commits that the third member lacked | Allowed | That is two failures in one group, and no copy is left. The group now stops instead of serving a part of a transaction (`LostStateTest`, `replication/old_group_copy_serves_half_a_transfer.py`). [Some losses on all three managers](lost-manager-state.md) cannot be detected. A group with a transaction that was prepared under old copies of all three managers stops too (`manager/prepare_under_old_managers_commits_half_a_transfer.py`). |
| 3 | With one member down and another restarted, a group waits for all three | Allowed | That is two failures too. A restarted member cannot distinguish its disk from an old copy, so its vote could discard commits (`ReplicatedLogTest.WaitsForTheThirdMemberAfterASecondOneRestarts`). Raft with trusted disks would resume. |
| 4 | The 30 s for an unknown outcome need its ID, and an abandoned request can run later | Partly fixed, partly **open** | A coordinator that was paused for 25 s runs no old request (`sessions/abandoned_autocommit_runs_after_pause.py`), and an unreachable client is disconnected after 25 s (`transactions/unknown_outcome_unsettled_for_60_s.py`). No fix is possible for a client that gives up but keeps its connection open: the server sees a client that still waits. Open: a client that loses its connection without having fetched the ID cannot ask for the outcome, and needs a unique key. |
| 5 | A new primary first indexes large transactions, without a bound | Partly fixed, partly **open** | It now indexes them while it serves (`PromotionTest.NewPrimaryServesRowsThatItHasNotIndexed`, `storage/failover_restores_prepared_locks_for_too_long.py`). Open: [one linear pass](bugs/storage/promotion_indexes_all_writes.md) over their keys still comes first, and a write between the keys of inherited locks waits for their restoration. Neither has a time limit, and no test times the pass. |
| 6 | Under a partial partition, writes need a third host that reaches both sides | Allowed | The brief names no partition. Without any path, no design can write; paths through two forwarders are not tried. A primary that no coordinator reaches hands over. Open transactions now continue through a forwarder (`links/handover_under_partial_partition_aborts_transactions.py`). |
| 7 | An unused ID shows as committed, and an old one can give NULL | The first is fixed, the second allowed | Unused IDs show as aborted (`transactions/xact_status_committed_for_unused_ids.py`). An outcome settles within 30 s, never changes, and can be read for about six days at peak load (`OutcomeRetentionTest`). |
| 8 | A report ends after two lost primaries, or with its coordinator | The first is fixed, the second allowed | Lost primaries only delay a read, by up to 60 s each (`transactions/two_crashes_abort_long_report.py`). A coordinator holds its reports' connections and partial results, and P5 lets requests fail. A report can also get 40001 if its coordinator's manager session expires. |
| 9 | IDs are taken ahead of use, and a whole transaction may request no snapshot | Allowed, but not B1 to the letter | Only the manager issues IDs, and P4 requires no order among them. A transaction that requests no snapshot reads only rows that it has locked, so its results are those of the manager's in-flight list just before its commit (`WholeTransactionTest`, [the design](whole-transactions.md)). |
| 10 | The full topology was measured only briefly, and its faults only on 0.1.0 | **Open** | This release has not run on separate machines. The 20 s stall of the five-minute run is not known to be fixed, although a congestion collapse with similar symptoms is (`links/route_search_stops_rate_limited_host.py`). Skewed loads reached 40,000/s, not 60,000/s. On one machine, 64 groups and 8 coordinators of 7fa759d kept one report exact for an hour under 126 faults, with 4 million accounts at 1,500 transactions a second. |
| 11 | One lock cycle is undetected, and planning huge `jsonb` literals aborts other transactions | Fixed | `global_locks/advisory_and_table_lock_deadlock_is_undetected.py` and `resource_limits/jsonb_exponents_expire_session.py`. `lock_timeout` stays off by default, as in PostgreSQL. |

## Contradictions

| | Subject | What the source does | Documents |
|---|---|---|---|
| 12 | Default timeouts | `idle_in_transaction_session_timeout` is 2 h. The others are off. | docs/guarantees.md is corrected. |
| 13 | Commits on one row | Those of whole transactions overlap (`ChainedCommitTest`), and waiters do not slow a grant (`LockTableTest.CostOfAGrantDoesNotGrowWithTheWaiters`). Interactive ones do not overlap. | docs/performance.md is corrected. **Open**: its table predates both, as it now says, and was not measured again. |
| 14 | Reports and failovers | A read is resent after every failover, unless its transaction has written or locked rows on that group (`transactions/two_crashes_abort_long_report.py`). | All three pages have the stronger promise. |
| 15 | Two members down | The group waits without limit. A statement gets 57P03 after 30 s, or after 15 s for the manager's group. | docs/guarantees.md and docs/operations.md give both. |
| 16 | Limit on writes | It counts buffered writes and locks, and not spilled inserts (`RequestAccess::CanSpill()`). One `COPY` of 10.5 million rows into one group succeeded; no test repeats that. | docs/sql.md and docs/clients.md have the stronger promise. |
| 17 | Deadlocks | Each rule holds for its own locks: the youngest transaction fails among row locks, and the closing request among table and advisory locks. Some cycles give 40001, so 40P01 is not promised for all. | docs/sql.md names the scope, and links to docs/locks.md. |
| 18 | A lapsed snapshot | A data node returns 72000, which the coordinator turns into 40001 for every statement, an importer's too. | docs/operations.md is corrected. |
| 19 | `statement_timeout` and planning | Planning and parsing obey it (`resource_limits/planning_is_not_preempted.py`, `resource_limits/unpreempted_steps_block_event_loop.py`). | docs/query-execution.md no longer excepts planning. It still lists steps of tens of milliseconds or more, by which a timeout can be late. Very large definitions are decoded on another thread (`resource_limits/catalog_decoding_blocks_event_loop.py`). |
| 20 | Nesting of expressions | There are two limits: 500 for the text, and 1,000 for the bound tree. | docs/sql-types.md distinguishes them. |
| 21 | READ COMMITTED | It is accepted and runs as REPEATABLE READ, which `SHOW` reports (`test_the_reported_isolation_level_is_the_one_in_effect`). Refusing it would break the clients that request it. | docs/clients.md names the exception. |
