# Status

The targets of each open issue, what was measured, and what is left. [Known issues](../docs/known-issues.md) has the open bugs, and
[suspected bugs](suspected-bugs.md) the unconfirmed ones. All reviews and tests named here are model-run.

## Issue 31: known wrong answers

| Target | Result |
|---|---|
| No known lost data, wrong answer or leak | **Not met**: see seed 840539 below. Seed 618300 was [a fault of the checker](changed-fault-tests.md#the-snapshot-of-ddl-before-the-first-query) |
| An independent test of each change | Met |
| 20,000 new seeds of each simulation | **Not met.** Of seeds 700000 to 719999 at c11ac4c7, two of `RandomReadCommittedTest` stalled writes for over 10 s. Two causes are fixed since, but no complete run has followed |
| Data and backups of all three releases open | Met, also through a resize. `upgrade_of_large_catalog_aborts_manager` passes with 45c4b11, but on a loaded machine its setup fails within f82de28 |
| Tests and bug reports grouped by component | Met |

**Seed 840539 comes first.** At 7a4642eb, `RandomReadCommittedTest.KeepsThePromises` fails it, as one of about 1,600 seeds. A coordinator is killed during `CREATE UNIQUE INDEX ON accounts (balance, id)`.
Two seconds later, two updates of one account get `23505` from that index, which cannot have a duplicate. A stale entry is a guess. It is unknown whether a valid index can get one, and whether
67159d07 has the bug. It has no expected-failure test.

**`.ci/run` failed one test at 7a4642eb.** `resource_limits/large_catalog_aborts_manager` reported that the restarted coordinator had exited, with no error in its log. It passed 6 of 6 further runs.
The script may have taken the PID of `cluster start` for the node's; a crash is not ruled out.

Then run the seeds on an idle machine: they take about 15 minutes on 32 cores. The simulations of resizes, the archive and parallel reports have had at most 2,000 each.

- Unique keys are checked at the end of a statement. That differs from PostgreSQL [on purpose](statement-order.md).
- `cluster url` prints the password unless it gets `--passfile`. With that option, node-postgres and asyncpg failed on special characters, for an unknown reason.
- [Three damaged stores](scrubbing.md) are not merged.

## Issue 32: speed

Only row 9 is met. [Rows 1 to 6](../docs/performance-cluster.md) are from 4a424228, and ran for 15 s on machines where the [message model](reference-layout.md) also misses 50 ms.
[The others](../docs/performance.md) ran for seconds on an idle machine; only rows 7 and 9 had the current optimization profile.

| Row | Must | Result |
|---|---|---|
| 1. Pipelined, within 50 ms | 120,000/s | Sustained, with a p99 of 122 to 381 ms. The coordinators that set it were on hosts with 40 to 50% CPU steal |
| 2. Interactive, local | 60 ms | 119 to 389 ms at READ COMMITTED, 147 to 244 ms under snapshot isolation |
| 3. Interactive, remote | 150 ms | 344 ms, one run |
| 4. Load B | 75 ms | 205 ms, one run |
| 5. Zipf; fee accounts | 60,000/s within 75 ms | Both sustained; 104 to 201 ms, and 103 to 3,015 ms. [An abort cascade](failures-at-peak.md) after a handover probably caused the latter, and is fixed |
| 6. One account | 10,000/s, others within 20% | Sustained; the others' p99 held in two of three runs |
| 7. One machine, against PostgreSQL | 3 times | 2.5 times: 70,000/s. Pipelined clients reach 100,000/s. [The cores bound](waiting-policy.md) interactive ones at 108,000/s |
| 8. `payments` and TPC-C | 2 times | [1.0 to 1.2 times, and 0.76 times in a closed loop](payments-and-tpcc.md) |
| 9. One client's latency | 1.2 times | 1.0 times, by busy-polling on 10 cores. Earlier series had 1.13 and 1.29 |
| 10. Finance reports | None slower, median 2 times | [Median 3.0 times; one is 9% slower](row-redistribution.md). That a report adds at most 20% to the transfer p99 is not shown |
| 11. Interactive Zipf | 1 time | [0.8 times](lock-handovers.md): about 6,100/s with 64 clients and 6,300/s with 1,000, against 3,400/s at b25c58cb |

Rejected: io_uring, [one flush for the managers](manager-flushes.md), [conditional commits](conditional-commits.md), and [locking reads that return before the previous commit](lock-handovers.md#locking-reads-wait), which gave row 11 1.4 times.

Next, in order:

1. Coordinators with a starved CPU: they set the merged p99, and slow the others' interactive clients.
2. The losses against 67159d07 in [suspected bugs](suspected-bugs.md#slower-than-67159d07), and why 16 clients on hot rows reach only 3,850/s.
3. CPU per transaction, for rows 7 and 8, and the stall about 30 s into a load.
4. Rows 1 to 6 on the current code, for 30 s, and the two independent payment workloads.

## Issue 33: failures and scale

[The faults](../docs/performance-cluster.md#failures-at-peak) ran once or twice each, and [the large cluster](../docs/performance-scale.md) mostly for 12 s. Both used development builds.

| Target | Result |
|---|---|
| Writes resume within 1 s, 2 s and 3 s | Met: 0.2 to 0.7 s after a crash, 1.1 to 1.6 s after a silent failure, and 2.6 s on the coordinators that survive a zone |
| The p99 recovers within 5 s | In 15 of 17 faults of data and manager machines. Not after the loss of a zone or a silent coordinator |
| No transaction over 2 s | Met for load A. Up to 3.6 s with fee accounts, and 4.0 s beside a starved data machine |
| 2,500 clients write again within 5 s | 3.0 to 4.2 s after a crash. 5.9 to 7.5 s after a silent failure, with their own timeout of 3 s |
| One slow coordinator, within 1.5 times | Met for pipelined clients. 1.5 and 1.9 times for interactive ones |
| Reseed and backup, within 1.5 times | The median second is unchanged; the worst has 2.2 and 1.3 times |
| An old transaction's read; a report across its coordinator's failure; RocksDB's metrics | Met |
| 400,000/s through failures | 395,318 of 395,833/s on 484 machines, in one run, with a p99 of 2.9 s. 737,000/s in a closed loop. Over 500 machines were refused |
| Throughput per core at 256 groups, 80% | 43 to 51% |
| The manager's headroom, 2 times | 1.5 to 1.8 times. Its deltas to each coordinator loop are [the bound](thousand-machines.md) |
| The hour; a ledger ten times the cache | Not run |

Next: the manager's fan-out, handovers without a fault on noisy hosts, and the hour.

## Issue 34: growth

The figures are from four cores of a busy machine, far below the peak. That unused features cost under 3% is not measured, and no panel was seen in Grafana.

| Part | Result |
|---|---|
| 1. Change log | Only log reads and holds. The decoder and the ordered stream are [designs](change-log.md) |
| 2. Add and remove groups | [Built](bucket-moves.md), and independently tested. 200,000 to 230,000 rows/s per source with 12 million rows. The p99 rose 3.5 times, against a must of 1.5. Only the last groups can be removed |
| 3. Point-in-time restore | [Built](continuous-backup.md), and independently tested. Lag 0.5 s, 1% of the CPU, replay at 13 times that load. No point between a resize's switch and the next base backup can be restored |
| 4. Change feed; 6. standby region | Not built |
| 5. Rolling upgrades, key rotation | [Built](cluster-version.md), and independently tested. Mixed versions are not simulated |

## Issue 35: applications

| Part | Result |
|---|---|
| 1. READ COMMITTED | Built |
| 2. Functions and triggers | Built. A transfer as a function had 81 to 84% of a pipeline's rate on a saturated machine; the target is 90%. Row triggers are 3 to 7 times slower than PostgreSQL's |
| 3. Partitions | Built. Dropping one beside traffic took 22 ms |
| 4. Slow queries | `pg_stat_statements`, and times for the coordinator's plan nodes. No table sizes or hottest keys |
| 5. What schemas need | Row-level security, `security_barrier`, `LISTEN`, and [parts of other features](application-schemas.md). No erasing `VACUUM FULL`, temporary tables, `MERGE`, materialized views, `citext` or `CREATE DATABASE` |
| 6. SERIALIZABLE | Not built |
| Eight of ten schemas load; three run | Eight load, but three of them only because a GIN index is accepted without entries. Types, extensions and event triggers cover little beyond what those ten use. Operations of pgledger, pg-boss and River gave PostgreSQL's results |

## Unfinished work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain in throughput. It is an ancestor of the tree, but its changes are not in it: cherry-pick it.

## Gaps in testing

- No sanitizer has run since 67159d07, and neither has the whole mutation run or fault catalog.
- The recorded histories had no network delay, gray faults or damaged files.
- [Several fault tests were changed](changed-fault-tests.md), some after they failed. The SQL checker's rule for early updates, and the change of `CheckAfterALockSeesTheHead`, have had no independent review.
