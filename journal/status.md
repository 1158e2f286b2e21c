# Status

The state of release 0.5.0, which only fixes bugs of 3f5e11b6. All tests and reviews named here are model-run. The version of this file at 3f5e11b6 has the speed, failover and scale targets with their results,
and those at 78f3819f and d0d242a9 have the earlier testers' work and the costs of the earlier fixes. This one covers the work since d0d242a9.

## Open bugs, worst first

The [known issues](../README.md#known-issues) list each script that is an expected failure. [Suspected bugs](suspected-bugs.md) have no script.

| Kind | Bugs | State |
|---|---|---|
| Lost restore points, rare fault | [An added group expires log](bugs/archive/added_group_expires_log_before_next_backup.md) that a later base backup needs. The restore fails, but `archive check` passes | Found late, **not attempted** |
| Omitted changes | [Writes before a publication](bugs/change_feed/writes_before_publishing_are_omitted.md) in the same transaction, as in PostgreSQL | One fix was undone, and two models see no safe one. The promise needs a decision |
| Wrong answer, rare use | [`has_function_privilege()` ignores an earlier extension](bugs/routines/function_name_ignores_extension_in_search_path.md) in `search_path` | Found late, **not attempted** |
| Hang | Reports on links below 30 KB/s | Not attempted |
| Deadlocks in one lock order | [Interactive pipelines](bugs/hot_rows/parallel_locks_deadlock_in_one_order.md), and requests after the 32nd | A fix [lost committed rows](bugs/hot_rows/withdrawn_bulk_insert_loses_rows.md), and was removed |
| A stopped standby | [A bulk insert that outlasts the retention](bugs/archive/long_writer_outlives_log_of_standby.md) | Found late, not attempted |
| Needless failures | The rest: retries, slow links, views and a domain's NULL | Not attempted, or no fix keeps both promises |

Known without a script:

- `--time` can omit up to 1 s of commits if a corrected clock jump of at most 1 s and a later stall both cross the target. That is from reading.
- Below cluster version 5, a promotion can omit commits if only the managers lack the archive after a restart of all nodes. Several fixes of resizes and of the feed also need that version.
- Three damaged stores are not merged, managers that all lose commits cannot always detect it, and a standby stops at a resize.

## Fixed

Of the 28 scripts that were open at d0d242a9, 20 pass; one of those had been fixed before. So do 63 new ones. [The changelog](../CHANGELOG.md) has the causes, and [bugs](bugs) one file for each.

These results are weaker than a full fix:

- A resize does not switch while a member of a target is down. [No design](bugs/resize/switch_drops_third_copy.md) was found that also keeps three copies.
- An error or a rollback waits up to 5 s until its locks are free, and the connection is then closed with 57P01. Only the case of a lost link is fixed.
- Three sentences of the manual were narrowed instead of changing the product: a standby's report gets 40001 after row security is enabled, a restored cluster finishes a purge, and a retry after a failed commit keeps no advisory lock.
- A row of only NULLs still skips `NOT NULL` domains in some queries. A parallel self-join gets 53200 at `query_memory_mb = 64`.
- A standby still stops at a writer that stays prepared from before its base backup until after its creation. The rows that its restore copies for open writers never expire.
- An ambiguous `--time` is refused, even if one of its crossings was right. Four of five candidate times that such refusals printed were refused too.
- Three scripts of hot rows count deadlocks and retries instead of time, and `test_restores_before_during_and_after_resizes` expects nothing of a plain `--time` restore right after a switch.

## What the testers found

| Tester | Work | Finds |
|---|---|---|
| Core, 50 minutes | 9 recorded histories with 458,000 transactions, 129 faults and 30 resizes; 27,000 rounds replayed on PostgreSQL | A wrong answer, a hang and five needless failures; all fixed |
| Clients, 45 minutes | 65,000 payments into a PostgreSQL subscriber under faults, 195,000 random statements, six drivers' own suites in part | A wrong stream and two needless failures; all fixed |
| Operator, 38 minutes | Five runs under faults with an archive and a standby, two on SeaweedFS; mixed versions | Two losses, a wrong restore, a hang and three needless failures; all fixed |
| Of the fixes: locks | 1,400 random pipelines, four histories | **A new loss of committed rows**, in a fix that was then removed |
| Of the fixes: resizes | 8,000 answers with a source down, 14 failovers during an export, upgrades | None |
| Of the fixes: feed, SQL | 2,300 random transactions, 120,000 upserts | Two regressions and two older bugs; all fixed |
| Of the fixes: archive | Restores across resizes and clock jumps; upgrades from 3f5e11b6; data and a backup of f82de28 | One regression and five older bugs, of which two were silent losses; all fixed |
| Of the fixes: retries, links | 35,000 transactions, one history | Two regressions and an incomplete fix; all fixed |
| Of the later fixes: feed, SQL | 2,500 random transactions | A loss in the feed from an earlier fix, fixed; two older bugs, open |
| Final histories, standby | 10 histories with 740,000 transactions, the last on b60b8442; 66 standby runs; two rolling upgrades from 3f5e11b6 | No loss or wrong row; one older bug, open. Two histories had waits of 18 to 22 s, which it attributes to documented retries beside DDL, without a comparison |
| Of the last fixes, 20 minutes | 77 restores across random resizes, 12 ambiguous times, a psycopg2 consumer | Two older bugs: base backups that stop after a removal and an addition, fixed; lost restore points, open |

No new tester has tried the fix of [a removed group's log index](bugs/archive/removed_group_index_breaks_later_restores.md), and no history was recorded after it.
The fixers found further bugs from [the suspected ones](suspected-bugs.md), among them unenforced grants on extensions' functions, three wrong answers at READ COMMITTED, and two losses after clock jumps.

## Costs

3f5e11b6 against 6906e39e, alternately on an otherwise idle machine with 32 cores: 4 groups, 2 coordinators, TLS, 4 million accounts, and 8 s for each load. Cells list the three runs in order.
No median is worse than the worst run of 3f5e11b6, except that the whole runs took 1.3% more CPU time. The later fixes were not timed.

| Load | Transactions/s, 3f5e11b6 | Now | Transfer p99 in ms, 3f5e11b6 | Now |
|---|---|---|---|---|
| Open loop at 60,000/s | 59,994, 59,964, 59,891 | 59,906, 59,978, 60,070 | 29, 28, 54 | 34, 30, 28 |
| Interactive | 81,070, 82,784, 80,888 | 81,186, 81,860, 83,945 | 39, 43, 42 | 42, 42, 40 |
| Pipelined | 113,856, 117,362, 107,168 | 114,386, 112,828, 117,463 | 26, 25, 28 | 25, 27, 25 |
| Fee accounts | 53,902, 55,334, 56,286 | 54,605, 53,608, 56,426 | 62, 59, 59 | 61, 61, 60 |
| Interactive, Zipf 0.99 | 4,331, 3,863, 4,448 | 4,249, 4,401, 4,523 | 3,342, 3,113, 3,637 | 3,047, 2,753, 4,096 |

[Where the time goes](time-breakdown.md) has the wallet at full size. These costs are from single runs on a loaded machine, and each bug's file has more:

| Area | Cost |
|---|---|
| A stopped coordinator | Its snapshots stay for 60 s unless it restarts, also after a clean stop. `add-group` then took 57 s instead of 2 s, and `VACUUM FULL` 60 s instead of 7 s. `snapshard_snapshots` does not list that pin |
| READ COMMITTED | A whole transaction with a missing row in a busy table is retried one statement at a time: 44% fewer commits with 50 such rows |
| Hot rows | A terminated session can live for 1 s and commit. Transfers with a scan ran at 687 to 782/s instead of 750 to 970/s |
| Upserts | `DO NOTHING` with a second, global unique key takes about 0.5 ms more |
| Extensions | A `GRANT` on a schema gives 40001 to open writers that have called a function of its extensions |
| Change feed | A row that is written before and after its table leaves is logged twice. A subscriber of all tables needs the scratch tables that a transaction creates and drops |
| Notifications | The first `LISTEN` or `NOTIFY` of an event loop waits up to 2 s for the other coordinators |
| Resizes | Each member of a source keeps up to 128 MiB of spills |

## Tests that failed once

[The changed tests](changed-fault-tests.md) have the details and the reviews.

| Test | Cause |
|---|---|
| `test_writes_resume_after_the_loss_of_a_zone`, in CI on d0d242a9 | The recorder's own SCRAM computations counted as an outage. Reproduced and fixed |
| The same, twice at load averages near 100 | Open writers were aborted outside the faults. The first run's logs show a handover for slow round trips; **the second's were not kept**. Not fixed |
| `SharedDeltasTest.ManagerSendsEachDeltaOncePerCoordinator`, `DeadlockOfAParallelStatementEndsAfterTwoProbes` | Each depended on its seed's random sequence, which other fixes shifted. Both are corrected |
| `test_restores_before_during_and_after_resizes` | It assumed a base backup between two resizes, and now waits for it |
| `resize/wide_keys_of_bulk_load_crash_target` | 40001 for a lost connection at its `COMMIT`, at a load average near 85. On one core, d0d242a9 gives that error at its `INSERT`. **The mechanism is unconfirmed** |
| `RandomSqlTest` and `RandomFeedTest`, several seeds | The loss of the removed fix. They pass without it |
| clang-tidy | A copied parameter in a test; fixed |
| `read_before_fee_transfer_stops_commits`, earlier | The 1 s `kPredecessorTimeout` on starved cores. Not changed |
| `test_databases.py::test_statements_have_the_results_of_postgresql`, earlier | Still unconfirmed. It has not recurred |

## Not checked

- The whole suite under ASan. On a92c01e1, 44 of the 46 ctest entries passed under ASan and UBSan, and two reached a shortened timeout of 22 minutes without a report. No real process ran under it.
- TSan, the whole fault catalog and the whole mutation run. Most new rules have no mutation entry.
- 20,000 new seeds of each simulation, and an hour's soak. New seeds ran only by the hundred, on the fixers' branches. The random DDL and reports ran only with CI's seeds.
- Data and backups of 45c4b11 and 67159d07 on real processes, beyond the stored samples in CI.
- Debezium, S3 over TLS, and the assumptions about OpenSSL and the kernel against their sources.
- `StandbyTest.AppliesACommitThatBeganBeforeItsBaseBackup` still passes if the follower discards the records that it reads again.

## Unapplied work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain. 6cf2ba42 keeps a primary through bursts of CPU steal, and lacks a run of the whole suite.
