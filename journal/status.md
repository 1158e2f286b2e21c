# Status

The targets of each open issue, what was measured, and what is left. [Known issues](../docs/known-issues.md) has the open bugs, and
[suspected bugs](suspected-bugs.md) the unconfirmed ones. All reviews and tests named here are model-run.

## Issue 31: known wrong answers

| Target | Result |
|---|---|
| No known lost data, wrong answer or leak | Met, unless the seed below is one. The open bugs are waits, needless failures, and omitted command tags |
| An independent test of each change | Operations, SQL, views and the transaction core each had one. 46 recorded histories showed no wrong result |
| 20,000 new seeds of each simulation | **Not met.** Of seeds 600000 to 619999 at c679a68f, `RandomSqlTest` fails 618300. The transaction, READ COMMITTED, group and Raft simulations pass all |
| Data and backups of all three releases open | Met. Of the 17 scripts that need a released binary, `upgrade_of_large_catalog_aborts_manager` passes with 45c4b11, but its setup fails within f82de28 for an unknown reason |
| Tests and bug reports grouped by component | Met |

**Seed 618300 comes first.** T41 drops a constraint and rolls that back. T178 then drops it, updates an account and commits, while T41's first query, an update of that account, waits and then succeeds.
The checker reports a cycle, because it gives T41 one snapshot. [The manual](../docs/locks.md) lets a first query that waits for a table take a new one, so this looks like the
checker's [known gap](suspected-bugs.md#tests). That is read from the clients' log only. Model the rule in the checker, with a rejected history and an independent review, and run the seeds again.

- Unique keys are checked at the end of a statement. That differs from PostgreSQL [on purpose](statement-order.md).
- `cluster url` still prints the password unless it gets `--passfile`. With that option, node-postgres and asyncpg failed on special characters, for an unknown reason.
- [Three damaged stores](scrubbing.md) are not merged.

## Issue 32: speed

**No must is met.** [Rows 1 to 6](../docs/performance-cluster.md) ran for 15 s on machines where the [message model](reference-layout.md) also misses 50 ms.
[Rows 7 and 9](../docs/performance.md) ran on an idle machine, and rows 10 and 11 on a busy one.

| Row | Must | Result |
|---|---|---|
| 1. Pipelined, within 50 ms | 120,000/s | Sustained, with a p99 of 122 to 381 ms |
| 2. Interactive, local | 60 ms | 119 to 389 ms at READ COMMITTED, 147 to 244 ms under snapshot isolation |
| 3. Interactive, remote | 150 ms | 344 ms, one run |
| 4. Load B | 75 ms | 205 ms, one run |
| 5. Zipf; fee accounts | 60,000/s within 75 ms | Both sustained; 104 to 201 ms, and 103 to 3,015 ms |
| 6. One account | 10,000/s, others within 20% | Sustained; the others' p99 held in two of three runs |
| 7. One machine, against PostgreSQL | 3 times | 2.3 times: 70,000/s. Pipelined clients reach 80,000/s, as in 67159d07 |
| 8. `payments` and TPC-C | 2 times | Not measured. [Round trips](payment-round-trips.md) fell by one or two |
| 9. One client's latency | 1.2 times | 1.6 times |
| 10. Finance reports | None slower | [7 of 10 slower](row-counts.md), on 1 million rows |
| 11. Interactive Zipf | 1 time | [0.87 times](interactive-hot-rows.md) |

In the tree: [ordered locks](ordered-locks.md), overlapping statements, [shared memory](system-calls.md), row counts, and a new optimization profile, which predates stored functions.
Rejected: io_uring, and [one flush for the managers](manager-flushes.md).

Next, in order:

1. The tail from one or two slow coordinators, which sets rows 1 to 4, and the 3 s stall of the fee load.
2. Deadlocks at READ COMMITTED, a regression for applications that already asked for that level. Transfers without a lock order among 12 accounts committed 115 times in 4 s, against 2,853 under snapshot isolation.
3. Interactive transactions on hot rows, whose simulated p99 rose by 5 to 83% among whole ones.
4. Conditional commits, the other round trips of payments, TPC-C, and [redistribution](row-redistribution.md).

## Issue 33: failures and scale

| Target | Result |
|---|---|
| Logins in a burst | 2,502 in 2.3 s under load, in one run on one machine ([design](login-bursts.md)) |
| An old transaction's read with 20,000 in flight, at most 1.25 times that with few | Met: 24 to 30 us against 24 to 31 |
| Bytes per transaction do not depend on the cluster's size | [141 to 156](restricted-snapshots.md) from 16 to 256 groups, simulated. Heartbeats and the manager's deltas still grow |
| Writes resume within 3 s of a zone's loss | [0.2 s after a crash, 1.9 s after a silent loss](zones.md); one run at 300/s |
| RocksDB's metrics | Met |
| A report survives a pause of its coordinator | Open bug |
| Failures at peak, a slow coordinator, the hour, the large cluster | Not run. The first large run is due next |

## Issue 34: growth

Only designs are in the tree: [bucket moves](bucket-moves.md), [the change log](change-log.md) and [the cluster version](cluster-version.md). No target is measured.

## Issue 35: applications

| Part | Result |
|---|---|
| READ COMMITTED, stored settings | In the tree, with [limits](../docs/read-committed.md) |
| Functions, procedures, `DO` | In the tree. A transfer as a function had 81 to 84% of a pipeline's rate on a busy machine; the target is 90%. The random simulations call none |
| Triggers, partitions, query statistics, extensions, SERIALIZABLE | Not built |
| Eight of ten schemas load | None of the four that were tried. Triggers block three, and composite types the fourth |

## Unfinished work

These commits are ancestors of the tree, but their changes are not in it. Cherry-pick them, because a merge would add nothing.

| Last commit | Content | State |
|---|---|---|
| fed7ede3 | Cluster version and rolling upgrades | Passes with two real builds. Not reviewed, simulated or independently tested |
| 02145019 | Triggers | Never compiled |
| b5eeb8ce | Guessed global index entries, sequence blocks | Tested by its author. No gain in throughput was shown |
| e5da59d7 | [Adaptive election timeout](failover-timing.md) | Fails `links/short_pauses_disable_forwarding` |

## Gaps in testing

- No sanitizer has run since 67159d07.
- The recorded histories had no network delay, gray faults or damaged files.
- A whole transaction that took a hot row over from a stalled one waits about 1 s despite a shorter `lock_timeout`. That is documented, and has no test.
- [Several fault tests were changed](changed-fault-tests.md), three of them after they failed.
