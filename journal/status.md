# Status

The state of release 0.5.0, which only fixes bugs of 3f5e11b6. All tests and reviews named here are model-run. The version of this file at 3f5e11b6 has the speed, failover and scale targets with their results.

## Open bugs, worst first

74 scripts are expected failures, and the [known issues](../README.md#known-issues) list each one. [Suspected bugs](suspected-bugs.md) have no script. No open script loses a confirmed commit.

| Kind | Bugs | State |
|---|---|---|
| Security, rare use | An open transaction ignores the replacement of [a function below a view's function](bugs/security/open_transaction_ignores_nested_function.md) | The direct call is fixed. A call must learn that it runs for a view or a policy |
| Omitted changes | The feed omits [writes before a publication](bugs/change_feed/writes_before_publishing_are_omitted.md) in the same transaction, as PostgreSQL does | Partly fixed. The rest needs every write logged for the feed |
| Wrong answers, none in plain use | A canceled `setval()`; locks after a failed transaction; a `NOT VALID` foreign key; a locking portal; the scale of a power; `DROP COLUMN ... CASCADE`; `ROW_COUNT`; a replaced routine at READ COMMITTED; `FOR UPDATE` of a row that the query updates | Reproduced. **No fix was attempted** |
| Lost notifications | After [a missed reload](bugs/notifications/missed_reload_loses_notifications.md) | Not attempted |
| Hangs, mostly in plain use | Hot accounts; a starved table lock; an online index build; two quadratic plans over views; many partitions; the switch of a resize | Not attempted |
| Regressions of this release | At cluster version 4, the archive stalls if all three members have lost [one entry](bugs/archive/lost_entry_stalls_archive_before_raise.md) or [one extent](bugs/archive/nearby_damage_stalls_archive_before_raise.md). A needless 40001 beside [a sequence's migration](bugs/sequences/sequence_then_table_migration_aborts_writer.md), or [a new deferred trigger](bugs/read_committed/new_deferred_trigger_fails_commit.md) | The fixes that cause them stay, because those ended a loss or a wrong answer |
| Needless failures | The rest, mainly in routines, SERIALIZABLE and DDL | Not attempted |

Known limits without a script or a new attempt: three damaged stores are not merged, managers that all lose commits cannot always detect it, and a standby stops at a resize.

## Fixed

Of the 176 scripts of known bugs, 125 pass. So do 44 new ones. [The changelog](../CHANGELOG.md) has the causes, and [bugs](bugs) one file for each. New formats and messages need cluster version 5.

Three results are weaker than a full fix:

- `REVOKE ... ON ALL FUNCTIONS IN SCHEMA` gives 0A000 if the schema has a built-in extension. It was silently ignored for those functions, and now also fails for a usual hardening script.
- [READ COMMITTED](../docs/read-committed.md) documents three more causes of 40001: the deferred trigger above, a result column that is dropped during a wait, and very large notices.
- The rebuild of stale indexes in further databases has no test, because none can be stale yet.

## What the testers found

| Tester | Work | Finds |
|---|---|---|
| Core | 10 recorded histories with 513,715 transactions, 202 faults and 116 resizes; eight of them on 3f5e11b6 | No lost commit. Three bugs of resizes, fixed. Of 15 reports in one overloaded run, 8 were read, and none was confirmed or ruled out singly |
| Clients | 14,500 generated reports, 180,000 batches with a replayed feed, seven client libraries; on 3f5e11b6 | Two quadratic plans, open. A date literal, fixed |
| Operator | Faults with an archive, a feed and a standby; rolling upgrades from 3f5e11b6; MinIO | Seven bugs, fixed. One truncated a restore after a jump of the clock |
| Of the fixes: DDL and backups | Random DDL against PostgreSQL, with restores and upgrades | Two older bugs, open |
| Of the fixes: privileges | 39 scenarios and 1,696 reports | Two regressions and two older leaks, fixed; one older failure, open |
| Of the fixes: READ COMMITTED | Three recorded histories, and 1,300 comparisons | Two regressions, fixed; three older wrong answers, open |
| Of the fixes: archive, feed and repair | A rolling upgrade with damage; 6,526 transactions against a replica | One regression, partly fixed |
| Of the fixes: resizes | 20 resizes with 16 kills; three fixes were only read | The rest of that regression, and a failure of `verify`, open |
| Of the fixes: sessions | About 900 comparisons | Two regressions: notifications, fixed; sequences, open |
| Of that fix of notifications | Backlogs with 11 kinds of next message | A lost idle timeout, fixed. That last fix had no further tester |

The first three ran for 45 to 55 minutes. The last ones ran for about 10 minutes, not 30, and did not test fdc209ed or the race of f03a9e91. No history was recorded on the final commit.

## Costs

**Nothing was timed against 3f5e11b6 on a quiet machine.** The figures are from single runs on a loaded one. Each bug's file has the cost of its fix.

| Area | Cost |
|---|---|
| Definitions | Any DDL on a used function, view or domain gives 40001 to open writers. An interactive transaction makes one more round trip to the manager for a routine's first read of a table, and for a definer's first use of a view or routine |
| READ COMMITTED | A round trip for each nested query that does not lock all it reads. `read_committed_deadlocks_end_slowly` reached 1.9 s of its limit of 2 s, against 0.95 s |
| Partitions | A read and DDL in one transaction can give 40001 without `LOCK TABLE`. 20,000 rows through a trigger on 300 partitions take 1.9 s instead of 1.0 s |
| Change feed | Rows that one transaction inserts and deletes are logged. A loop of `INSERT` and `DELETE` on a new table is 2 to 5 times slower |
| Archive | `cluster down` takes 2 s longer. `remove-group` waits for the archive |
| Storage | `VACUUM FULL` waits for free space. A resize on a slow store causes handovers: 4 in 80 s, with syncs of 2.5 s |
| Sequences | Their DDL takes a lock. Beside 15 migrations, 69 of 574 transactions got the 40001 above |
| Restores | Beside other data, new roles get no `LOGIN` or attributes. After a failed restore, only superusers can use the database |

## Tests that failed once

| Test | Cause |
|---|---|
| `DeadlockTrafficTest.CommitsContinue/1`, `test_random_foreign_keys`, `stop_hides_failed_upload` | Regressions of first versions of fixes; fixed |
| `sql_ddl_test` | Two new tests used an unregistered function; fixed |
| `decoder_fuzzer` | It ran at cluster version 4; [changed and reviewed](changed-fault-tests.md) |
| The build and clang-tidy in CI | A missing include, and a coroutine lambda with captures; fixed |
| `test_databases.py::test_statements_have_the_results_of_postgresql` | 55P03 under a `lock_timeout` of 77 ms, at a load average near 100. **The cause is unconfirmed** |

`test_restores_before_during_and_after_resizes` is [weaker in one case](changed-fault-tests.md): it expects nothing of a plain `--time` restore right after a switch.

## Not checked

- ASan, TSan and the whole mutation run. Several new rules have no mutation entry.
- The cluster and SQL simulations run at cluster version 4. No test in CI rolls real processes from 4 to 5; the testers did that with 3f5e11b6, before the last fixes.
- The 16 skipped scripts, most of which need the binary of an earlier release.
- Debezium, which neither Debian nor conda-forge packages.
- Random tests for each cause, and 20,000 new seeds of each simulation.

## Unapplied work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain. 6cf2ba42 keeps a primary through bursts of CPU steal, and lacks a run of the whole suite.
