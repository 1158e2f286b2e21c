# A second stress trial, and the interference misses

Model-run, by a tester that had written none of the code. It follows the [first trial](stress-trial.md).

## Method

Two groups and one coordinator with two loops, `query_memory_mb = 1024` and `cache_size_mb = 512`. A watchdog killed any node above 2 GiB of
anonymous memory. 28 cases ran beside a wallet load of 200 transactions/s, whose results were not recorded, and one open write transaction,
which had to commit afterwards. The logs were searched for elections, handovers and expiries. Turns are wall time at a load average of 40 to 100
on 32 cores, one run each.

| Cases | Kinds |
|---|---|
| 7 of READ COMMITTED | Reruns with spills and large results; 300 cursors; 20,000 savepoints; queues and upserts |
| 4 of `EXPLAIN ANALYZE` | 100 joins; 3,000 unions; correlated subqueries; nested views |
| 2 of `pg_stat_statements` | Scripts of 1,000 distinct texts; texts of 400 kB; 100 readers |
| 5 of hot rows | 20 and 500 in one transaction; ranges; a row of 2 MB; beside bulk inserts |
| 6 of pipelines | 500,000 writes; hot rows; unread results; reads and writes of 8 MB; 50,000 new texts |
| 4 of planning | Disconnects, cancels, timeouts, terminations and DDL. Also under ThreadSanitizer, without a report |

## What failed

**30 pipelines that each read one row of 8 MB 500 times caused two elections**, with a turn of 1,242 ms. Every request ran up to its first
checkpoint, however much the turn had used, and the copy of the row precedes that. A checkpoint before each such copy would fix one place.
Instead the scheduler now measures each run, and after 4 ms defers the computations that would start or resume. They hold no fiber meanwhile.

With that alone the watchdog killed the primary, because the copy was not charged. With both, two runs had turns of 102 and 24 ms, and
peaks of 1,154 and 786 MiB.

The simulator's clock never makes a turn overdue. A build that deferred a quarter of all runs at random passed 75 seeds of the random SQL
simulations, and the cluster tests of isolation and hot rows.

No other case ended a node, a term or a session. These had long turns:

| Case | Before, ms | Change | After, ms |
|---|---|---|---|
| 8 pipelines of 20,000 updates | 189 | A lookahead over more than 16 KiB counts toward the turn | 109, 45 |
| 100 readers of `pg_stat_statements` | 357 | A loop sends one such request at a time | 127, 6 |
| Rows of 32 MB, on data nodes | 123, 137 | The cache copies them without a lock; the log takes the entry without a copy | 82, 83 |
| A parameter of 3 million elements, on data nodes | 50, 43 | Its decoding is preempted | 14, 10 |
| A catalog change of 4,000 tables | 80, 92 | `PersistentMap` also removes in place | 71, 80 |

The last three are pairs of simultaneous runs, with unrelated changes between the builds. To limit the lookahead to 8,192 messages gave 22 ms, but
took the documented retry from pipelines below 1 MiB, and was dropped.

A copy of 32 MB took 3 ms to resident pages of this virtual machine, and 20 to 176 ms to new ones. Huge pages did not help (98 to 136 ms). So
the same case had turns of 378 and 392 ms when the machine was busier, before and after the cache's change.

## The interference scenarios

No idle machine was available, so none of these has been measured against its 50 ms. The pairs are transfer p99s of the old and the new build, running
at the same time on the loaded machine. `idle` gave 274 and 279 ms, then 35 and 34.

| Scenario | Cause | Change | Old and new, ms |
|---|---|---|---|
| `unread-results` | The kernel queues up to 4 MiB for each client. With both builds running, TCP's memory grew by 0.8 GB/s. Most samples of long turns were in `send()` | `TCP_NOTSENT_LOWAT` of 128 KiB | 274 and 71; 129 and 53 |
| `wide-insert` | From the source: a request waits behind 512 KiB of large ones, and the receiver reads a part per turn | 64 KiB | 1,311 and 934; 459 and 250 |
| `large-joins` | A statement takes 0.2 s to plan, and 6 loops have 24 planner threads | They and the function threads have a low priority | Not measured |
| `migrations` | The index is built under the table's lock, at 2 us per row and group. From the rates: its writers then occupy all 64 connections of the load generator | None | |

## The stall after a power failure

A fault test on 2 cores once saw one group stall for 2.1 s through one coordinator. Its output shows that the stall began with the next fault,
`delay_first_snapshot`, which cuts off the other coordinator and kills a data node. Its logs were not kept. On 2 cores, 34 power failures and 15 of those
faults did not reproduce it: the longest gap of an unaffected group during the latter was 0.44 s. The route search and the elections have changed since.

## What remains

- A primary still copies a wide row about seven times in one turn. Splitting its record over several log entries would bound that, but changes
  the stored format and the durable index.
- A catalog change is decoded in one turn, at about 20 us per table. Some 40,000 tables in one change would reach a session's timeout.
- Releasing 16,000 advisory locks is one step of the manager (23 ms). Each index is now searched once and not three times, which was not measured.
- The profile of an index build is flat. An entry of a new index needs neither its lock nor the check for a duplicate, which are about a third of it.
