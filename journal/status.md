# Status

The state of release 0.6.0 in development, against 0.5.0 (85d957d2). All tests and reviews named here are model-run. The version of this file at 85d957d2 has the state of that release.

## Targets

### One machine

ca2c163d, which has the committed optimization profile, alternated with 85d957d2 on 32 otherwise idle cores. Cells list the three runs in order. The virtual CPUs waited 301, 226 and 121 s for their host in the runs of 0.5.0,
and 145, 121 and 136 s in the others, so compare the third runs first. Later commits fix bugs only.

| Figure | 0.5.0 | Now | Must | Met |
|---|---|---|---|---|
| 2 ms round trips: commits/s with ten fee accounts | 667, 773, 792 | 7,192, 6,692, 6,926 | | |
| The same, over those without fees | 0.15, 0.11, 0.09 | 0.86, 0.78, 0.80 | 0.7 | Yes |
| The same, Zipf 0.99 | 721, 773, 755 | 2,129, 2,466, 2,566 | 2 times | Yes |
| The same, interactive p99 in ms | 1,851, 130, 89 | 95, 92, 93 | 0.9 times | No; not attempted |
| The same, read p50 in ms | 39.9, 17.9, 12.0 | 10.5, 11.0, 10.5 | 0.75 times | No; not attempted |
| An eighth of the reference layout: us per commit | 1,362, 1,327, 1,341 | 997, 919, 951 | 0.65 times | **No**: 0.71 |
| The same: transfer p50 and p99 in ms | 8 / 25, 16 / 37, 9 / 20 | 19 / 48, 14 / 21, 15 / 41 | At most 5 ms more | **No**, in two of three |
| A slow host: throughput over healthy | 0.88, 0.62, 0.53 | 1.06, 0.92, 0.98 | 0.75 | Yes |
| The same: p99 over healthy | 6, 30, 40 | 1.4, 1.5, 1.7 | 3 | Yes; [one run with a milder fault](slow-hosts.md) had 3.2 |
| The same, healthy: thousand commits/s, and p99 in ms | 80 / 100, 82 / 107, 91 / 97 | 89 / 114, 96 / 182, 96 / 99 | | |
| **The wallet within 50 ms** (1 million accounts, 5 s) | 76,345, 64,011, 49,882 | 68,168, 48,609, 58,993 | 1.35 times | **No**. The median is 8% lower, within the noise |
| The wallet's closed loop | 80,363, 67,380, 55,424 | 75,742, 54,010, 62,098 | At most 3% lower | **Not shown**: as above, and other runs had 6% less |
| One client: transfer p50 in ms | 1.58, 1.73, 1.50 | 1.90, 1.52, 1.53 | No worse | Within the noise |
| `skewed_accounts.py` over PostgreSQL, on a busy machine | 0.64 to 0.70 | 1.07, 0.87, 0.96 | 1.5 | No |

### The reference layout

[The runs](full-size-0.6.md) had 14 to 31% of CPU steal on average, and neither release sustained 60,000/s from interactive clients. **No must of that layout is met**, and each needs a quieter cluster. All answers and the stored data were right.

| Figure | 0.5.0 | Now |
|---|---|---|
| Pipelined closed loop, commits/s | 164,550, 191,860 | 205,180, 238,770 |
| READ COMMITTED at 30,000/s, p99 in ms | 1,720, 2,490, 1,262 | 532, 606, 1,556; with fees 909, 1,049, 9,699 |
| Zipf 0.99, commits/s | 580 | 1,850 |
| Moves of primaries in 13 minutes | 65 | **151**, under more loads |

Look at these first:

1. **Placement does not settle under changing steal.** One machine held 15 primaries, where an even share is 6.
2. **A suspected regression:** the interactive p50 was 34 to 47% higher in all four pairs. The grid and the moves are the candidates. The grid trades latency for CPU, although the main figure is a rate within a latency.
3. The wallet's rate on one machine, with longer runs, to separate its 8% from the noise.
4. A new manager primary closed two coordinators' links with `55000: snapshot read before the primary's first step or confirmation`. No transaction failed. Not traced.

The round has used 96 core-hours of borrowed clusters, and about 62 of idle machines for comparisons.

### Large ledger

Measured at 0.2 and 1.9 GB, so all for 2 TB is extrapolated ([details](large-stores.md)). The hour on 2 billion rows has not run.

| Row | State |
|---|---|
| 1. Rollback of an insert | Done: standbys read under 1 MB at both sizes, against 0.5 and 2.5 GB |
| 2. Filters and indexes | Within the cache. **Cost:** with evicted files and a 128 MB cache, the wallet's peak fell by a third; a later change won back 8%. A start still reads the whole retained log |
| 3. Reseeding | Resumes from its source, and verifies while it copies. **Not from the other peer.** The transfer p99 stayed under twice its baseline in 5 of 6 runs |
| 4 to 6. Batch jobs, partition keys, `CREATE INDEX` | Not started |
| 7. `add-group` | Only the decision: keep the keys, and move built files |
| 8. Reconciliation | 4.5 to 5.3 s became 1.4 to 1.8 s |
| 9. Outbox | Flat at about 1,800 polls/s, against 1,305 falling to 752. The first poll after a restart still walks the deletions |
| 10. Base backups | Parallel, and only changed files. **Not resumable** after a restart |

### Other work

| Area | Done | Missing |
|---|---|---|
| Known loss and outages | `--latest` after a stop; large packets (2.1 to 2.7 s in 32 attempts); slow coordinators (worst 8.1 s in simulation); readiness and `cluster stop`; endless seeding; S3, NFS and OpenSSL; the refusals that protect data; the [unsafe defaults](unsafe-defaults.md) | Some catalog values and printed definitions, a cascade's count of statement triggers, and `2026-05-Mar` in a cast from text ([list](strict-input.md)). A coordinator with pauses under 40 ms can still hold a row with a long queue for over 10 s. Fencing, 08007, `FOR KEY SHARE` and NULL in a domain's field are recorded as PostgreSQL's behavior; only the last two were run |
| [Transaction layer](transaction-layer.md) | One stack of scopes, one failure path, one retry plan, one undo log; three starvations fixed; cluster version 4 removed; one backoff helper; the manual | **It is not smaller**: 15,320 lines against 14,952. Booleans fell from 86 to 37, but to about 50 with the enums and optionals that replace some. [Retention has several owners](transaction-layer-review.md). No fast path was deleted: four gain over 5%, two only save a round trip, and three were not timed. The model came after the code. Both issues of lock order and the one of `NOWAIT` remain |
| Hot rows | [Reservable columns](reservable-columns.md) | Functions on data nodes; the shorter retry; increments in `ON CONFLICT` and `IN`. Increments have their own random workload, and meet the general one only in the feed's test |
| CPU | [A time grid](pacing-grid.md) | Filling loops in turn (16%; it needs sessions that can move); cheaper bytes; all of the round trips. `BatchPacer` and `WritePacer` are still separate policies. A flush from the loop was rejected |
| Slow machines | [Windows for each group, and placement by the manager](slow-hosts.md); the load view | Moving buckets by load; 256 groups; 1,000 machines; deleting the local rules, which version 5 needs |
| Membership | [A model](membership-model.md), which refutes the simple removal of a voter | All code |
| Planner | [Indexes for `IS NULL`, `OR`, `LIKE $1`, lists and partial orders](trial-plans.md): 1.1 to 3.7 ms against 10 to 246, on a loaded machine; PostgreSQL 0.1 to 0.9 | Statistics, and all else. The limit of 3 times PostgreSQL plus 1 ms is not shown |
| Moving in, audit | Nothing | All |

## Open bugs

The [known issues](../docs/known-issues.md) list them, and [suspected bugs](suspected-bugs.md) those without a script. **Two are wrong results that 0.5.0 has too**: deleted rows in the feed after `ATTACH PARTITION`, and the collation of a dynamic row's fields. These have no script:

- A possible slowdown: with an advisory lock and rows taken in opposite orders, 248 to 819 transactions finished in 20 s, against 463 to 1,592 on 0.5.0 (five noisy runs). The cause is unknown.
- Nothing limits the transactions that wait for a slow manager or for cold reads, since the limit of 1,024 statements is gone. A coordinator's memory under overload was not measured again.
- The grid also delays a batch job among paced clients, and no setting turns it off.
- Machines that share a boot ID count as one host, and get no moves for CPU time. Bursts can still move the managers' primary.
- Seed 730003 of `session_test` has a deadlock through inherited rows that is retried invisibly. The code before the restructuring fails that test in 1 of 300 seeds.
- `ALTER COLUMN TYPE` or a new dump binds an inlined function with `COLLATE "C"` again, so an index of 0.5.0 on it becomes ASCII-only.
- PostgreSQL refuses the `SET (reservable=true)` of a dump.
- From 0.5.0: a restore past `add-group` fails if that group's log is damaged after its resize record; `--time` can take the wrong one of two moments if the log with the clock's correction is unreadable;
  three damaged stores are not merged; a standby cluster stops at a resize.

## What the independent testers found

| Subject | Work | Finds |
|---|---|---|
| Transaction layer | Three traces; 5,000 new seeds of two simulations before the fixes and 2,000 after, 5,200 of the third; two histories | Five regressions, one an endless loop; all fixed. An older endless loop is open |
| Reservable columns | Nine histories with 130,000 commits under faults, resizes and DDL; 32,000 statements against an undeclared table; 720 simulations | Nothing. No network partition, promotion or point-in-time restore was tried |
| Archive and feed | Faults beside incremental backups; concurrent promotions; old copies | Two deletions of shared chunks, a regression with old copies, and three leaks of deleted rows; all fixed |
| Storage | 38 wiped members, 32 kills, a nearly full disk | No wrong row. Eight costs that grow with the store |
| Outages, windows, placement | Duty cycles, partial packet loss, full windows under faults | Three bugs, fixed. Concurrent `cluster stop` commands are open |
| SQL, collations | 856 checks; an upgrade and restores of 0.5.0's expressions | An unrestorable backup and two more bugs of the collation fix; all fixed |
| The feed's last fix | 1,800 stream checks; backlogs through failovers | Two regressions in the order of changes, fixed without a further review. An older leak through `ATTACH PARTITION` is open |
| A newcomer | The README, and about 120 features | Nine false or outdated passages, corrected. No second trial followed |
| Recorded histories | Ten on 7cb13522, with 1.4 million transactions and 125 faults. The later source changes the feed's order, collations of rows and one plan | No violation. The longest outage was 4.1 s. That checker has no reservable column |

## Tests that failed once

[The changed tests](changed-fault-tests.md) have the reviews.

| Test | Cause |
|---|---|
| `function_fuzzer` | A bound of `LIKE $1` was not UTF-8. Fixed in the product |
| `RandomTrialTest` at version 5, `ResizeTest.LostSourceOfANewGroupDelaysOnlyItsOwnRows`, `test_disclosure.py`, `check_misses_damage_before_upload`, a mutation entry | They expected behavior or bytes that this release changes. Adapted and reviewed |
| `repeated_unsent_truncation_exceeds_catalog_limit` | Its silent consumer met `wal_sender_timeout` at a load average of 120. The script now turns that off |
| `unpreempted_steps_block_event_loop` | At that load, a statement of 0.16 s (0.18 s on 0.5.0) took 2.5 s, and its session expired. Not changed |
| `write_to_unavailable_group_closes_connection`, at a load average of 110; `bulk_loads_evade_export_backlog_limit`, under a limit of 8 GB; one unidentified test of the manager | **Causes unconfirmed.** Each passed when it ran again |

## Not checked

- Sanitizers, and the mutation run apart from a sample of six. The unit tests of the pacing, the windows and the placement were not seen failing on the old code.
- TPC-C, `payments`, `cards`, `marketplace`, pgbench and sysbench, and PostgreSQL beside the idle runs. The manual's figures for those are from 0.5.0.
- Bulk loading with a small cache against 0.5.0, real NFS, AWS, and the padded links' cost at scale.

## Unapplied work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain.
