# Distributed execution

All timings are from a machine shared with other builds and tests (load average 50 to 90). Those in milliseconds are medians of
`benchmarks/compare_queries.py --accounts 500000` on 4 groups, where PostgreSQL ran alternately; old and new versions of our code did
not. Unchanged statements varied by up to a factor of two between runs, so only the larger gains below are established.

## One remote primitive

Look-up joins, correlated subqueries, multi-row inserts, updates by key, row locks, global index entries and foreign key checks all
mean "for each of these rows, do something on the shard that the row names". Considered: one request type and operator for each, or
fragments that read a table of input rows, or a fragment that runs once per parameter set. We built only the last. An outer column is
a parameter anyway, so any single-shard subplan can be batched without a rewrite, including `LATERAL ... LIMIT 1` and a whole upsert.
The feared cost was creating operators for each row. It is 0.2 to 0.9 µs per run (`executor_benchmark`), below one RocksDB read.

## Joins without statistics

"Unfiltered staging table joined to accounts" needs look-ups if the staging table is small, and a hash join if the right side is.
The first design switched to a hash join after a fixed number of left rows. It was dropped before it ran: 5,000 left rows would then
scan 40 million accounts. The adaptive join instead alternates look-ups with a scan of the right side of similar cost, doubling both,
and hashes only if the scan ends within the memory budget. The first guess, 16 scanned rows per look-up, was too high, because a scanned
row also has to be sent and hashed. 125,000 holds joined to 500,000 accounts took 500 ms with 16, and 394, 203 and 242 ms in three runs
with 4 (other changes came in between). PostgreSQL takes 100 to 123 ms.

## What the comparison with PostgreSQL found

| Statement | Before | After | PostgreSQL | Cause and change |
|---|---:|---:|---:|---|
| Correlated sum per account | 11,595 | 582 | 1,375 | Half of the profile was context switches: in a fragment marked as a large scan, each of 500,000 short cursors moved to the scan thread and back. Such fragments are no longer marked, and ascending ranges share one cursor (`RangeReader`). The two changes were not measured separately. |
| `LATERAL` top 1 for 100 rows | 13.1 | 2.6 | 0.6 | The same thread changes. Its scans are backward, so this is the first change alone. |
| Upsert of 5,000 rows on a global key | 2,476 | 68 | 64 | Each row took three round trips, so that it would see the rows before it. Batches now end only at a repeated key. |
| Median | 623 | 436, then 340 | 145 | Cache misses in a 64 MiB sort. First a 15-byte key prefix with prefetching, then runs of 512 KiB in place of the prefetching. |

Still slower than PostgreSQL by more than twice on large inputs: a recursive query that takes a round trip per step (7 times), `NOT IN`
and ordered-set aggregates, which pull every row through one coordinator thread (2.6 to 3 times), and large joins that are not co-located.
A filter built from a small left side and sent to the right side's scan was considered and not built: in a profile of a plain scan,
storage took far more time than the executor.

## Spilling through one sorter

A partitioned hash join needs recursion and still fails on one hot key. Joins, aggregates and DISTINCT therefore continue through the
external sort when they exceed the budget, and a merge join holds one key's rows in a buffer that can spill. No partitioned version was
built to compare. With `work_mem` at 64 MB, a full join of 6 million with 2 million rows raised the coordinator's peak memory from 22 to
111 MB; a DISTINCT, an aggregate and a window over 6 million rows raised it to 244 MB, as they have up to three structures at once.

## Holding an event loop

Reading the code for unbounded loops found that an ordered aggregate or a window frame consumed a whole group in one call, and that
the sorter sorted its whole budget at once. On 40 million rows that would outlast the coordinator's session at the manager. All three
now work in slices. Two more cases came from tests with extreme statements:

- Pipelined writes were exempt from ending a chunk, so that an unread chunk could not block the next request. An upsert with an endless
  subquery then kept a data node busy after its cancellation. They now end chunks too, and are read before any later locking result.
- Planning 240 nested `IN` subqueries took 4.5 s, and 50,000 correlated subqueries took 62 s to be refused. Estimates now look 16 levels
  deep and a subtree is optimized once (below 0.15 s for the first), and a count is checked first (0.4 s for the second).

## Foreign keys under snapshot isolation

A lock is not enough: a child that commits after the deleter's snapshot has released its lock and is invisible. Considered: marker rows
on the parent's shard (as invisible as the child), data nodes that remember committed key-share locks (durable state for every check),
and a cursor over the newest versions (a second visibility rule). We chose PostgreSQL's method, a second snapshot for the final search,
which costs one trip to the manager and only when a referenced key is removed.

## Bugs that tests found

- Counting the rows that reach the coordinator showed top-N missing from every plan. The cause was in the parser, which swapped `LIMIT`
  and `WITH TIES`. The differential tests showed it as extra rows.
- The same counts showed a window on the shards being merged for an aggregate that did not need its order, and a join order that
  ignored `ORDER BY ... LIMIT`.
- A test expected the deleter of a replicated parent to wait for an older transaction. Wait-die ends it, because it already holds the row on
  other groups. The blocking scenarios were first restricted to hashed tables, which left these races without an outcome check for replicated
  ones. A review found that one of the two had passed unchanged, restored it, and added `replicated_constraints.txt`.

## Replicated rows: one round of locks

Locking the first group's copy before the others would let a second writer wait. It was considered and not built. It adds a round trip to
each write. Under snapshot isolation the waiter still gets 40001 if the holder commits, so it gains only after a rollback. It does not help the
deleter above either, because a reference locks only the copy beside the new row.

## Constraints under faults

`test_constraints_under_faults.py` found no bug in 7 runs of roughly 15,000 writes each (20 to 26 s, on a shared machine). Two deliberate bugs
showed that it can fail: checking a removal under the transaction's own snapshot left 80 orphans, and committing in spite of a participant's
lost locks failed at the first kill of a data primary.

## The slowest statements, measured again

These are medians of `benchmarks/compare_queries.py --accounts 500000` on 11 reserved cores of a shared machine, in milliseconds. PostgreSQL alternated
with each version, but the versions ran once each. The last column of ours also has a faster scan, which took `sum(balance)` from 21 to 5 ms.

| Statement | Before | First draft of b567afc | 7b358ad | PostgreSQL |
|---|--:|--:|--:|--:|
| `ROLLUP` of two keys | 660 | 35 | 21 | 188 to 213 |
| Replicated left join under `ROLLUP` | 795 | 101 | 25 | 176 to 201 |
| `NOT IN` with 100 values | 149 | 115 | 11 | 51 to 54 |

**Grouping sets** were an aggregate over a right join with the list of sets, so that the empty set has a row. That join cannot run on the groups, so
every `ROLLUP` sent all its rows to the coordinator; we had blamed the replicated join alone. Now the groups compute partial states by all keys, and
only those are joined with the sets. The test that counts rows read then found that two sets scanned the table twice, as a look-up join without a
condition. The 101 ms include that second scan.

**A replicated left join.** The first idea was to let each group pad its own unmatched rows, where the aggregates ignore padding. It was dropped on
reading the ledger's report, which groups by a column of the right side and has `max()` of a left one: false padding would add groups. The aggregate
is now split exactly, into the inner join on the groups and an anti join against the right side's distinct keys. It costs a second scan, so it
is not used where an index serves the join.

**NOT IN.** Reusing the subquery's operators for each row gave 149 to 115 ms. Its profile was then flat, with about a third in work that any plan
on the coordinator needs. Sending the list to the groups is far better, but without statistics its size is unknown, and the choice moves every node
above the filter, which `AdaptiveJoin` cannot do. So the statement is planned twice, and the executor switches to the old plan if the list passes
256 KiB. A long list wastes that much reading, and then gets the plan of the 115 ms. Only statements on one table are planned this way:
inside a look-up join the array would be searched linearly for each row.

**Not fixed.** The recursive query takes 11.9 ms against 1.2. Its 100 steps depend on each other, and each is a round trip of about 120 µs to another
process; only reading the table in advance could avoid them. Statements on a few rows take 1.1 to 1.7 times as long, for their two or three round
trips. A median takes 1.5 times as long, because one coordinator thread sorts.
