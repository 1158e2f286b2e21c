# Status

The targets of each open issue, what was measured, and what is left. [Known issues](../README.md#known-issues) has the open bugs, and
[suspected bugs](suspected-bugs.md) the unconfirmed ones. All reviews and tests named here are model-run.

## First

**`RandomFeedTest.DeliversEachCommitWholeAndInOrder` fails for new seeds**, of 1200000 to 1202999 at 14c57ff8. None has an expected-failure test.

| Seeds | Failure |
|---|---|
| 1201566 | `55000`: the slot lacks the consumer's position. A gap is not ruled out |
| 1200634, 1201407 | A consumer never finishes |
| 1200513, 1201186, 1201433, 1202120 | The checker does not expect the `0A000` for a rewrite of a published table |

Also open:

- [The collapse of `fees`](failures-at-peak.md#open) after client timeouts has no test. The second cascade after a failover is [fixed](failures-at-peak.md).
- `RandomErasureTest` fails for seeds 1200117 and 1201230, because the test ignores a `40001` of `VACUUM FULL`. It should repeat the statement.
- Beside 26 busy loops on 4 cores, `parallel_pg_restore_fails` failed in 3 of 4 runs, and `unpreempted_steps_block_event_loop` in 1 of 3: a `CREATE VIEW` blocked the loop for 1.56 s.
  `small_transfer_keeps_primary_on_slow_host` and `session_without_progress_never_expires` have failed at load averages above 130, undiagnosed.
- The comment on `has_aborted_predecessor` in `data_protocol.h` still says that it is not forwarded. The optimization profile predates the removal of validated reads.

## Issue 31: known wrong answers

| Target | Result |
|---|---|
| No known lost data, wrong answer or leak | None is confirmed, but see the feed's seeds above. [Seed 840539](bugs/ddl/removed_index_rejects_update.md) is fixed, and the [early answer](lock-handovers.md) that weakened P4 is removed |
| An independent test of each change | Met, though only briefly for [a false `23503`](bugs/storage/published_row_has_wrong_key_writer.md) on published tables |
| 20,000 new seeds of each simulation | **Partly.** At 239ab278, the cluster and SQL simulations pass seeds 1300000 to 1319999, and READ COMMITTED passes all of them. At 14c57ff8, both resize simulations, the archive, the standby, parallel reports and SERIALIZABLE pass 3,000 each. The feed and erasure do not |
| Legacy code only in the migration | **Missed:** `ON CONFLICT` also uses it to infer released indexes |
| Data and backups of all three releases open | Met. `upgrade_of_large_catalog_aborts_manager` exits with 2, because f82de28 itself aborts in its setup; a copy that tolerates that passes |
| Tests and bug reports grouped by component | Met |

Unique keys are checked at the end of a statement, [on purpose](statement-order.md). `cluster url` prints the password unless it gets `--passfile`. [Three damaged stores](scrubbing.md) are not merged.

## Issue 32: speed

Only row 9 is met. [Rows 1 to 6](../docs/performance-cluster.md) ran once or twice for 30 s, on machines with 9 to 59% CPU steal, where the message model had a p99 of 136 to 1,083 ms.
[The others](../docs/performance.md) ran for seconds; only rows 7 and 9 had the current optimization profile.

| Row | Must | Result |
|---|---|---|
| 1. Pipelined, within 50 ms | 120,000/s | No rate is within 50 ms. 120,000/s is sustained at 0.9 and 1.5 s; 67159d07 did not sustain it |
| 2. Interactive, local | 60 ms | 1.3 and 3.5 s |
| 3. Interactive, remote | 150 ms | Not sustained |
| 4. Load B | 75 ms | 3.9 s, against 205 ms for 67159d07 |
| 5. Zipf; fee accounts | 60,000/s within 75 ms | 238 and 729 ms; 248 and 3,998 ms |
| 6. One account | 10,000/s | Sustained in one of two runs |
| 7. One machine, against PostgreSQL | 3 times | 2.6 times: 80,000/s, and 100,000/s pipelined, for 4 s. For 8 s on another machine, 70,000/s had 30 to 33 ms (2.5 times), 80,000/s had 68 to 75 ms, and 100,000/s pipelined 32 to 62 ms. At 904e18fb, 55 s of the latter had 57 and 61 ms |
| 8. `payments` and TPC-C | 2 times | [At most 0.6 to 0.9 times](payments-and-tpcc.md) on a noisy machine; TPC-C 0.65 and 1.8 times in two closed loops |
| 9. One client's latency | 1.2 times | 1.07 times, by busy-polling on 10 cores |
| 10. Finance reports | None slower, median 2 times | [Median 3.0 times; one is 9% slower](row-redistribution.md). That a report adds at most 20% to the transfer p99 is not shown |
| 11. Interactive Zipf | 1 time | [0.64 times](urgent-commits.md): 5,146/s with 64 clients, and 4,562/s with 1,000 |

Next: [39% fewer reports](sustained-load.md) than 67159d07; starved coordinators. [Two independent workloads](independent-workloads.md) have 0.62 and 0.51 times PostgreSQL's rate on four cores; their worst gap, `nextval()`, is not fixed.
[Validated reads](validated-reads.md) showed no gain, and are removed. Held responses have only a simulated gain, in packets.

## Issue 33: failures and scale

| Target | Result |
|---|---|
| Writes resume within 1 s, 2 s and 3 s | [Once each](../docs/performance-cluster.md#failures-at-peak), the slowest transaction took 0.6 s after a crash, 1.5 and 2.4 s after a silent failure, and 2.7 s on a zone's survivors |
| The p99 recovers within 5 s | In 3 of 7 faults of data and manager machines |
| No transaction over 2 s | Missed: 2.4 s at a partition, and 4.9 s beside a starved data machine |
| 2,500 clients write again within 5 s | 3.8 s after a crash. 9.4 s after a silent failure, or 4.6 s if they are on eight machines |
| One slow coordinator, within 1.5 times | Met for pipelined clients. Interactive ones overloaded those machines anyway |
| [The hour](../docs/performance-hour.md), at 904e18fb | Every total right, and a p99 of 70 and then 59 ms. **Missed:** 94 handovers without a fault, and the caches were still filling. A later build still had about 120 in 32 minutes |
| A ledger ten times the cache | Not shown: the table files were only three times the cache |
| 400,000/s through failures | Not repeated. An earlier build had 395,318 of 395,833/s |
| [Throughput per core](../docs/performance-scale.md) at 256 groups, 80% | 55%. The tail was worse than before, and the stored data of that run was not verified |
| The manager's headroom, 2 times | 1.7 times shown, with its loop 70% busy. [Its benchmark](manager-fan-out.md) reaches 1.1 million/s |

## Issue 34: growth

No panel was seen in Grafana, because no package was available.

| Part | Result |
|---|---|
| 1. Change log; 4. change feed | [Built](change-feed.md), and independently tested. Lag at most 77 ms at 128,000/s; no measurable cost without a publication. Debezium itself was never run. The simulation never advances a slot's hold |
| 2. Add and remove groups | [Built](bucket-moves.md), and independently tested. 200,000 rows/s per source with 12 million rows. The p99 rose 3.5 times, against a must of 1.5 |
| 3. Point-in-time restore | [Built](continuous-backup.md), and independently tested, far below the peak. Lag 0.5 s |
| 5. Rolling upgrades, key rotation | [Built](cluster-version.md), and independently tested |
| 6. Standby region | [Built](standby-region.md), and independently tested. Lag 0.9 s at 80 ms and 15,600/s; promotion in 0.7 s. It stops at a resize, and it decodes the log apart from the feed |

## Issue 35: applications

| Part | Result |
|---|---|
| 1. READ COMMITTED; 3. partitions; 4. slow queries | Built |
| 2. Functions and triggers | Built. A transfer as a function had 81 to 84% of a pipeline's rate; the target is 90%. [Row triggers](overlapped-writes.md) are up to 3.4 times slower than PostgreSQL's |
| 5. What schemas need | [Built](erasure-and-databases.md), except temporary tables, GIN entries and `pgp_*`. |
| 6. SERIALIZABLE | [Built](serializable.md), and independently tested for cycles. It costs the wallet 6 to 9% with interactive clients, and 13 to 18% with pipelined ones |
| Eight of ten schemas load; three run | Eight load, but three of them only because a GIN index is accepted without entries. pgledger, pg-boss and River gave PostgreSQL's results |

## Unfinished work

b5eeb8ce has guessed global index entries and sequence blocks, which showed no gain; cherry-pick it. Two commits lack a run of the whole suite, and are not applied: 747a9ab1 repeats `ADD PRIMARY KEY` beside DDL, the probable cause of `parallel_pg_restore_fails`, and 6cf2ba42 keeps a primary through bursts of CPU steal.

## Gaps in testing

- At 14c57ff8, ASan and UBSan found nothing in 227 pytest cases, 25 seeds and a wallet load with faults. TSan has not run since 67159d07, and neither has the whole mutation run or fault catalog. Many new mutation entries were never run.
- No recorded history had shared deltas, which need over 32 coordinator hosts. Overlapped writes have no fault test.
- [Several fault tests were changed](changed-fault-tests.md). The SQL checker is weaker than that of 67159d07 in one case.
