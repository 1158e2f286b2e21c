# Status

The state of release 0.6.0 in development, against 0.5.0 (85d957d2). All tests and reviews named here are model-run. Earlier versions of this file have the earlier measurements.

## Targets

### One machine

368b0d96, with a fresh optimization profile, alternated with 85d957d2 on 32 idle cores. Cells list the three runs in order. Each release used its own load generator; the new one gains about 2% by itself.
The last run of the new build had some CPU steal. Later commits change DDL and commands only.

| Figure | 0.5.0 | Now | Must | Met |
|---|---|---|---|---|
| **The wallet within 50 ms** (1 million accounts, 5 s) | 80,252, 77,446, 77,445 | 80,809, 78,037, 79,914 | 1.35 times | **No**: 1.03 ([why](roofline.md)) |
| The wallet's closed loop | 84,475, 86,051, 81,521 | 89,787, 86,707, 79,914 | At most 3% lower | Yes, in the median |
| One client: transfer p50 in ms | 1.49, 1.44, 1.76 | 1.42, 1.49, 1.58 | No worse | Yes |
| 2 ms round trips: ten fee accounts over none | 0.09, 0.08, 0.09 | 0.78, 0.77, 0.83 | 0.7 | Yes |
| The same: Zipf 0.99, commits/s | 860, 713, 764 | 2,570, 2,671, 2,237 | 2 times | Yes |
| The same: interactive p99 in ms | 96, 93, 119 | 80, 80, 83 | 0.9 times | Yes |
| The same: read p50 in ms | 10.0, 10.0, 10.5 | 6.8, 6.7, 6.8 | 0.75 times | Yes |
| An eighth of the reference layout: us per commit | 1,370, 1,372, 1,350 | 773, 769, 791 | 0.65 times | Yes: 0.56 |
| The same: transfer p50 / p99 in ms | 8 / 14.2, 8 / 14.7, 7 / 11.3 | 15 / 19.5, 15 / 19.5, 15 / 19.7 | p99 at most 5 ms more | **No**: 5.3, 4.8 and 8.4 more |
| A slow host: throughput over healthy | 0.18, 0.11, 0.12 | 0.89, **0.52**, 1.05 | 0.75 | **In two of three** |
| The same: p99 over healthy | 72, 69, 65 | 1.9, **29**, 2.1 | 3 | **In two of three.** The bad run is unexplained |
| `skewed_accounts.py --reservable` over PostgreSQL | | 1.19, 1.28, 1.16 | 1.5 | No |

These are one or two runs of 3 to 6 s with CPU steal, on earlier commits with an outdated profile:

| Over PostgreSQL with two standbys | Ratio | Must | Met |
|---|---|---|---|
| `cards` | 1.18, 1.63 | 1.1 | Yes |
| `marketplace` | 0.98, 1.23 | 1.1 | In one of two |
| pgbench | 1.13 | 1.1 | Narrowly |
| sysbench | 0.61 | 1.1 | No: each range asks every group |
| `payments` | 1.11 | 1.6 | No: CPU-bound, with a flat profile |
| TPC-C | 0.6 to 1.0 | 2 | No: [one thread for each primary](delegated-calls.md) |

### The reference layout

66a64607 with the fresh profile, alternated with 0.5.0, without CPU steal. 0.5.0 was much faster than in its earlier runs, so compare ratios. All answers and the stored data were right. [The runs](separate-machines-0.6.md) also have the faults.

| Figure | 0.5.0 | Now | Must | Met |
|---|---|---|---|---|
| Pipelined at 120,000/s: p99 in ms | 33, 39, 40 | 36, 39, 40 | 50 | Yes, **but 0.5.0 does too** |
| Interactive at 60,000/s: p99 | 94, 105, 113 | 85, 109, 106 | 0.75 times | No |
| Load B: p99 | 414, 360, 455 | 164, 762, 397 | 0.75 times | No |
| READ COMMITTED at 60,000/s: p99 | 79, 93, 90 | 71, 77, 87 | 0.7 times | No |
| The same with ten fee accounts | | 158, 147, 154 | Twice that | In two of three |
| Pipelined closed loop, thousand/s at p99 | 343 at 156, 356 at 143, 311 at 565 | 465 at 377, 495 at 217, 453 at 598 | 400 at 200 | The rate only, and with fewer reports |
| TPC-C, 128 warehouses, thousand/s at p99 | 13.5 at 143, 13.6 at 177, 12.7 at 206 | 20.1 at 1,122, 28.0 at 329, 24.1 at 703 | 3 times | No: 1.5 to 2.1, **with a worse tail**, which is not traced |
| A zone falls silent: slowest transaction, s | | 9.2, 11.0 | 10 | In one of two |
| Moves of primaries under mixed loads; undone within 5 minutes | 44; 23 | 70; 2, **and 31 more after 300 to 305 s** | 3 in 30 minutes at 60,000/s | Not run so. The quarantine only postpones them |
| A destroyed host is replaced: median of each second's p99 | | 82 before, 86 during | Twice | Yes, in one run |
| A second member restarts: writes resume after | | 0.9 s | 10 s | Yes, in one run |
| Server CPU per commit at 60,000/s | 900 to 1,000 us | The same | | **The grid saves nothing here**, probably through its veto |

A run on about 500 machines took place, but its results were lost with the machine that had fetched them. Neither 1,000 machines nor 256 groups against 64 has a result.

### Large ledger

Measured at up to 1.9 GB, so all for 2 TB is extrapolated ([stores](large-stores.md), [jobs and indexes](batch-jobs.md)). **The hour on 2 billion rows has not run**: it needs about 450 core-hours. Borrowed machines have cost about 1,000 so far, and about 100 of the current allowance remain.

| Row | State |
|---|---|
| 1, 8, 9. Rollback, reconciliation, outbox | Done. The first poll after a restart still walks the deletions |
| 2. Filters and indexes | Within the cache, which costs a quarter of the peak with evicted files and 128 MB |
| 3. Reseeding | Resumes from its source, but **not from the other peer** |
| 4, 5. Batch jobs, keys across partitions | Done. One run beside a job had an unexplained p99 of 258 ms |
| 6. `CREATE INDEX` | Resumable, and 2.4 to 3.5 times faster; **the must is 4** |
| 7. `add-group` | 9 to 11 s/GB in place of 52, mostly by a higher default rate. **The p99 rises 2 to 6 times** on a shared disk |
| 10. Base backups | Parallel and incremental. They resume after a restart, but not after a failover |

### Other work

| Area | Done | Missing |
|---|---|---|
| Known loss and outages | All but the next cell | [Some catalog values](strict-input.md), `pg_typeof` of a domain, and a cascade's count of statement triggers. A coordinator with pauses under 40 ms can hold a row with a long queue for over 10 s |
| [Transaction layer](transaction-layer.md) | A reviewer found one owner for each of five decisions | It is not smaller. Five functions decide when to request a snapshot. The issues of lock order and `NOWAIT` remain. The second newcomer found 18 false passages, now corrected |
| Hot rows and CPU | Reservable columns, delegated calls, provisional reads, sequence blocks, the shorter retry, one-shot loops | Merging a statement's look-up, write and checks; sessions that move between loops; one pacing policy |
| Slow machines | Windows, and placement by the manager | Moving buckets by load; deleting the local rules |
| Membership | Removal of voters, agents, automatic replacement, [fencing](fencing.md), `recover-group`, standbys and resizes with a dead member, snapshots that keep their catalog | A drain has two current copies for about 1 s. `recover-group` does not rebuild the managers. Agents and commands are not in the simulation |
| Planner | All seven items | Two independent sets of 30 queries scored **25 and 26** before their fixes, and 30 and 29 after. `EXISTS` over a cross-shard join misses. The limit of 10% for other queries was not timed |
| Moving in | `migrate` (Gitea's schema in and back, with kills; lag 0.16 to 0.31 s and pause 0.9 s at 15,000 to 19,000/s), access control, audit, encryption, temporary tables | The copy is 6% slower than `pg_dump` with `pg_restore`. `pg_restore -j4` beats `-j1` only for small tables. All on a busy machine |

## Open bugs

The [known issues](../docs/known-issues.md) list them, and [suspected bugs](suspected-bugs.md) those without a script. None is a known loss or wrong result with default commands.
**The removal of voters costs two things against 0.5.0:** two members with old copies can elect a primary and then exit, and `--old-data-destroyed` loses commits if the confirmation is false. These have no script:

- Calls are not delegated if the cluster's definitions exceed 512 KiB, which 800 routines appear to do.
- With an advisory lock and rows taken in opposite orders, throughput may be half that of 0.5.0 (five noisy runs).
- Nothing limits the transactions that wait for a slow manager or for cold reads.
- Machines that share a boot ID count as one host, and get no moves for CPU time.
- `ALTER COLUMN TYPE` or a new dump binds an inlined function with `COLLATE "C"` again. PostgreSQL refuses the `SET (reservable=true)` of a dump.
- `add-group` failed twice with "has not confirmed the reload" beside kills, and then needed `resize --groups`.
- From 0.5.0: a restore past `add-group` fails if that group's log is damaged after its resize record; `--time` can take the wrong one of two moments if the log with the clock's correction is unreadable; three damaged stores are not merged.

## What the independent testers found

All are fixed, except where the known issues say otherwise.

| Subject | Finds |
|---|---|
| Delegated calls | The wrong `search_path`, also with a definer's privileges; no limit of run time; a leaked 53200; a stable function that saw later writes |
| Provisional reads, sequence blocks, one-shot loops | A stable function under a later snapshot. Nothing else in about 7,600 new seeds |
| Membership | A second group after a replacement, which a weakened fault model had hidden; an archive that lost a commit; the election by two old copies |
| `recover-group` | Lost commits beside a resize, and four smaller faults |
| Jobs, index builds, partition keys, resizes | `cluster verify` missed duplicates across partitions |
| Statistics, GIN, global indexes | A needless refusal after 100 inlined calls; rows of other groups in `COPY (SHARD n)` |
| Access control | Two reads without an audit record, and four further faults |
| Temporary tables, concurrent DDL | A job that repeated its batches, and four further faults. Nothing in 5,783 random pairs of DDL |
| Recorded histories | No loss or wrong answer in 37, with 5 million transactions and 589 faults: 30 on 368b0d96, and 7 on the final server code. The longest outage was 4.4 s. **Two failed another check**: `DETACH PARTITION` took 16 and 20 s across consecutive faults, for an unknown cause, and one run ended while the checker's own `verify` held `xmin` |

No second tester has tried the testers' own larger fixes: the batched semi join, the memory limit of a role, and the sorted passes of a rewrite. Fencing was only read. The placement rules had no tester but the run on separate machines.

## Tests that failed once

[The changed tests](changed-fault-tests.md) have the reviews.

| Test | Cause |
|---|---|
| `opposite_order_burst_stops_commits` | The backoff of deadlock probes. Fixed in the product |
| `start_reads_whole_retained_log`, twice, and `copy_restarts_after_loss_of_source` | After a burst, a member repeats its flush request only after 20 s (`kFlushRequestInterval`), and the scripts waited 2 s. That lag was reproduced. A first fix waited for the wrong condition. They now wait for the log's summary and its truncation. A reviewer found the first one **weaker**, because its wait hides [that delay](bugs/storage/flush_after_burst_is_late.md), which now has its own script. Restore it with the fix |
| `down_accepts_unrestorable_switch`, and the three scripts of `damaged_backlog_support.py` | They did not fail, but by a review, they may no longer reach their original triggers, which needed cluster version 4. Their docstrings are outdated |
| `test_a_ledger_moves_in_and_back_while_each_step_is_interrupted` | Its unbounded load outran the stream. It is bounded now, so late steps can run without writes |
| Five fault tests; `DistributionTest.KeyPredicatesReadOnlyTheirRows` | The checker read the audit logs as a history; an `OR` now takes one request for each group, so that test allows 8 received rows in place of 5 |
| `test_ddl_on_the_source_stops_the_stream_and_the_cutover` | A `DROP TABLE` between a check and the next step gave another message. Fixed in the product, without a test that forces this order |
| `test_the_promises_hold_under_faults[networks-and-disks]`, at a load average of 120 | The manager failed over during the injector's pause, and the transaction aborted. No violation. **Not changed** |
| `switch_waits_for_write_back` and `wide_keys_of_bulk_load_crash_target`, under a limit of 8 GB | The kernel killed processes for memory |
| `write_to_unavailable_group_closes_connection` at a load average of 110; one unidentified test of the manager | **Causes unconfirmed** |

## Not checked

- ThreadSanitizer, and the full mutation run. AddressSanitizer ran only on 139 tests of the new SQL, access and recovery features and on `session_test`, without a finding.
- Real NFS and AWS, large stores with `recover-group`, and a wraparound of temporary IDs.
- ThinLTO (c3396ce0, reverted) saves 3 to 5% of the server's CPU time, for 20% more build time.
