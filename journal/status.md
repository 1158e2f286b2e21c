# Status

The state of release 0.5.0, which only fixes bugs of 3f5e11b6. All tests and reviews named here are model-run. The version of this file at 3f5e11b6 has the speed, failover and scale targets with their results,
and those at 78f3819f, d0d242a9 and a343d084 have the earlier testers' work and the costs of the earlier fixes. This one covers the work since a343d084.

## Open bugs, worst first

The [known issues](../docs/known-issues.md) list the 19 scripts that are expected failures. [Suspected bugs](suspected-bugs.md) have no script.

| Kind | Bugs | State |
|---|---|---|
| Commits missing from a restore | `cluster down` exits with 0, but `--latest` lacks the last commits [if the manager primary changes while the groups stop](bugs/archive/commit_after_group_stop_is_hidden.md): 2 of 24 stops of one host after another under load. The data directories keep them | Found last, **not attempted**. Its case [just after a start](bugs/archive/stop_after_start_hides_last_commit.md) fell from 4 of 17 stops to 0 of 72 |
| Omitted changes | [Writes before a publication](bugs/change_feed/writes_before_publishing_are_omitted.md) in the same transaction, as in PostgreSQL | One fix was undone, and two models see no safe one. The promise needs a decision |
| Outage, without a script | 27 s without commits on two coordinators, if the manager primary's host drops large packets just after another manager has returned | Seen twice, not reproduced in eight attempts |
| Hang | Reports on links below 30 KB/s | Not attempted |
| A failed restore | [A table that copies a materialized view's NULL of a domain](bugs/backup/table_from_materialized_view_drops_domain_constraint.md) | Found late, not attempted |
| A stopped standby | [A bulk insert that outlasts the retention](bugs/archive/long_writer_outlives_log_of_standby.md) | Three designs, none built |
| Starvation | Three kinds of retry with functions, triggers or advisory locks on busy rows. [One](bugs/retries/failed_commit_forgets_inherited_rows.md) is a **regression** of the fix of a more common starvation | Partly fixed |
| A refused restore time | [After two faults of the clock](bugs/archive/earlier_jump_makes_time_ambiguous.md). A **regression** of the fix of a silent omission | Found late, not attempted |
| Deadlocks in one lock order | [Interactive pipelines](bugs/hot_rows/parallel_locks_deadlock_in_one_order.md), and requests after the 32nd | A fix [lost committed rows](bugs/hot_rows/withdrawn_bulk_insert_loses_rows.md), and was removed |
| Needless failures | The rest: retries, slow links, views, a slow stop and `make_interval` | Not attempted, or no fix keeps both promises |

Known without a script:

- A restore past `add-group` fails if that group's log is damaged after its resize record, although a checkpoint of a later base backup could replace it.
- `--time` can still take the wrong one of two moments if the log with the clock's correction is unreadable, or a stop spans the target. `cluster down` can accept an unfinished switch if the manager primary does not answer. Both are from reading.
- Below cluster version 5, a promotion can omit commits if only the managers lack the archive after a restart of all nodes. Several fixes of resizes, of the feed and of handovers also need that version.
- A function's result can skip a domain's `NOT NULL` or `NOT VALID` check in the cases that `docs/functions.md` lists. The words on `NOT VALID` were added to the manual, not fixed.
- Three damaged stores are not merged, managers that all lose commits cannot always detect it, and a standby stops at a resize.

## Fixed

Three of the 13 scripts that were open at a343d084 pass, and so do 30 new ones. [The changelog](../CHANGELOG.md) has the causes, and [bugs](bugs) one file for each.
The worst were unrestorable times around resizes, restores by time that silently omitted commits, an unchecked `EXECUTE` privilege, and a READ COMMITTED statement that ran again without end.

These results, some of them earlier, are weaker than a full fix:

- A resize does not switch while a member of a target is down. [No design](bugs/resize/switch_drops_third_copy.md) was found that also keeps three copies.
- An error or a rollback waits up to 5 s until its locks are free, and the connection is then closed with 57P01. Only the case of a lost link is fixed.
- Three sentences of the manual were narrowed instead of changing the product: a standby's report gets 40001 after row security is enabled, a restored cluster finishes a purge, and a retry after a failed commit keeps no advisory lock.
- A parallel self-join gets 53200 at `query_memory_mb = 64`. A rewrite that retypes a column of a pending unique key gets 55006.
- A standby still stops at a writer that stays prepared from before its base backup until after its creation. The rows that its restore copies for open writers never expire.
- An ambiguous `--time` is refused, even if one of its moments was right. A foreign key's violation in `COPY` names no line, as in PostgreSQL, instead of a wrong one.
- Three scripts of hot rows count deadlocks and retries instead of time, and `test_restores_before_during_and_after_resizes` expects nothing of a plain `--time` restore right after a switch.

## What the testers found

| Tester | Work | Finds |
|---|---|---|
| Core | A soak of 40 minutes with 277 faults and 376,000 transactions; 2,500 rounds of DDL beside writers | No loss or wrong answer. A hang and three kinds of starvation; three are fixed, one of them in part. The soak failed four timing checks at load averages of 100 to 190, mostly undiagnosed |
| Clients | 100,000 writes under faults, 46,000 transactions of the feed, 74 variants of a CSV file, eight clients | Seven needless failures and misleading errors; all fixed |
| Operator | Data and backups of all four releases on real processes; a full archive; S3 over TLS | Two needless failures; both fixed |
| New seeds | 8,809 simulations, 30 random reports, 96 runs of random DDL; all 143 faults, twice | One bug of partitions, fixed. Two costs of the handover fix, one removed and one reduced |
| Sanitizers | On real processes. ASan and UBSan: 617 scripts and 526 tests. TSan: 123 scripts and 218 tests. Random functions, DDL and cancellations under both | No report |
| Of the fixes: archive, resizes | 266 restores, wide keys, a rolling upgrade | Three older bugs and one suspected silent omission; all fixed |
| Of the fixes: SQL | 3,800 cases of deferred keys, 11 minutes of faults | **A regression that committed duplicates**, another regression, and an older bug; all fixed |
| Of the last fixes: archive | Damaged objects, stops during resizes, clock faults | Two regressions, of which one is fixed; six older bugs, of which two are fixed and one, a loss, is narrowed |
| Final histories | 20 recorded histories, the last four on 893f2e9b; 17 runs of an isolation checker | No loss or wrong answer. Two histories had the outage above, and one had starved migrations. One regression, open |
| Of the last fix | One history with 124,000 transactions on the final source; 76 faults beside an archive, and its standby | The missing commits above, which 3f5e11b6 has too. The history had two undiagnosed delays of under 2 s without a fault |

## Costs

3f5e11b6 against 5eebfac6, alternately on one machine with 32 cores: 4 groups, 2 coordinators, TLS, 4 million accounts, and 8 s for each load. Cells list the three runs in order. The later commits change the archive's commands, and add a flush for each new history ID.
In the first run of 5eebfac6, the virtual CPUs waited 174 s for their host, against at most 6 s in the others. The medians of the interactive, pipelined and Zipf loads are 1.7, 2.2 and 3.5% lower.

| Load | Transactions/s, 3f5e11b6 | Now | Transfer p99 in ms, 3f5e11b6 | Now |
|---|---|---|---|---|
| Open loop at 60,000/s | 59,919, 60,019, 60,018 | 59,838, 59,992, 60,013 | 30, 42, 27 | 30, 56, 29 |
| Interactive | 80,515, 79,654, 82,316 | 24,507, 79,490, 79,112 | 39, 41, 39 | 139, 44, 40 |
| Pipelined | 112,545, 118,294, 113,883 | 84,984, 113,462, 111,384 | 26, 26, 26 | 45, 26, 26 |
| Fee accounts | 54,653, 57,417, 54,228 | 53,144, 57,418, 54,860 | 60, 57, 60 | 62, 56, 61 |
| Interactive, Zipf 0.99 | 4,243, 4,445, 4,168 | 4,449, 4,096, 3,806 | 2,884, 2,785, 3,113 | 2,556, 3,146, 3,342 |

[Where the time goes](time-breakdown.md) has the wallet at full size. These costs are from single runs on a loaded machine, and each bug's file has more:

| Area | Cost |
|---|---|
| Restores by time | They read the managers' log to its end. On S3, a target that is days old could take hours; **that was not measured** |
| The archive | An added group can keep one more checkpoint. A group that is canceled very early leaves a few objects. `archive check` fails for times after a switch that cluster version 4 cannot restore |
| Handovers | If all of a group's hosts are saturated, 5% packet loss can take over 10 s to move the primary: 3 of 6 trials at a load average of 237 |
| Inlined functions | A write needs `EXECUTE` even if it leaves the indexed value unchanged. A `GRANT` or `COMMENT` on such a function gives 40001 to open writers |
| A stopped coordinator | Its snapshots stay for 60 s unless it restarts, also after a clean stop. That delays `add-group` and `VACUUM FULL`, and `snapshard_snapshots` does not list that pin |
| CI | The linters use half of the cores |

## Tests that failed once

[The changed tests](changed-fault-tests.md) have the earlier details and reviews.

| Test | Cause |
|---|---|
| `test_writes_resume_after_the_loss_of_a_zone`, in CI on 49d34921 | [A needless handover on equally busy hosts](bugs/replication/shared_cpu_contention_causes_handover.md). Reproduced in 4 of 8 runs, and fixed; the test is unchanged |
| `resize/wide_keys_of_bulk_load_crash_target` | [Copies of wide keys in each tick](bugs/resize/wide_keys_slow_event_loop.md) caused an election. Reproduced and fixed; the test is unchanged |
| `archive/canceled_group_never_expires`, once under ASan | Probably the objects of a group that is canceled very early. **Unconfirmed, and not fixed** |
| Eight scripts under ASan or TSan | No sanitizer report. They look like timeouts of the slower builds, and pass in the release build |
| `test_random_ddl.py`, new seeds 41059 and 41132 | The test does not know a documented 42710. Not changed |
| `degrade_by_loss`, `degrade_by_flush_delay` | The first versions of the handover fix. All eight such faults passed on 78b763cf |
| `read_before_fee_transfer_stops_commits`, earlier | The 1 s `kPredecessorTimeout` on starved cores. Not changed |
| `test_databases.py::test_statements_have_the_results_of_postgresql`, earlier | Still unconfirmed. It has not recurred |

## Not checked

- The whole suite under ASan or TSan, and either on the final code. The last runs were on a2bb2e74 and 3f107169.
- The whole mutation run. Most new rules have no mutation entry.
- 20,000 new seeds of each simulation, any new seed on the final code, and a soak of a whole hour.
- Debezium, for which no package was found, and the assumptions about OpenSSL and the kernel against their sources.

## Unapplied work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain. 6cf2ba42 keeps a primary through bursts of CPU steal, and lacks a run of the whole suite.
