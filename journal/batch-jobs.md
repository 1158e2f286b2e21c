# Batch jobs, index builds in ranges, and keys across partitions

**Problem.** On a large ledger, an `UPDATE` of every account stopped the transfers for 27 s, `CREATE INDEX` was one transaction at 3.3 us a row, and a table could not have both monthly partitions and an idempotency key.

All figures are from one group with `cache_size_mb = 128`, on 4 to 8 reserved cores. Its three members shared one disk with much other work, and the transfer p99 without any job varied from 9 to 166 ms. Nothing ran above 12.5 million rows.

## Batch jobs

| Option | Verdict |
|---|---|
| A cursor for each group | A resize splits a group's range, so each cursor would need a set of buckets. Not built |
| **One cursor in key order, with each batch on all groups** | Chosen. Its bounds are values, so they outlast a resize, a rewrite and a restore. The rows of one account, which are on one group, are not processed in parallel |
| Progress in the catalog | Each batch would be DDL |
| **Progress in an ordinary table** | Chosen. Backups, the archive and privileges need nothing new |

Beside 940 transactions/s, in batches of 250, a job updated an account and inserted its entry 24,000 times a second, with 62,500 accounts and with 625,000.
The transfer p99 was 12.3 and 11.5 ms at the smaller size, against 9.6 and 10.1. At the larger it was 13.7, 14.2, 13.4, 12.5 and once **258 ms**, against 8.6 to 13.4. That run was not explained.

Jobs and index builds share no driver. A job runs a session's statements between key values, one batch at a time. A build has stored keys, concurrent ranges, repeated passes and no session.

## Index builds

| Option | Verdict |
|---|---|
| Each member computes the entries from its own store | No log traffic, but the archive, a standby and a resize would each need another source. Not built |
| Write entries without looking for their keys | A late attempt that aborts would discard the committed entries that it overwrote. Not built |
| Ranges, with the old insertion of single entries | A global index became slower, 5.7 us a row against 3.5, because each key is now looked for among those of other ranges |
| **Ranges, and sorted batches under one lazy lock** | Chosen. The loop's time for each row fell from 2.4 to 0.2 us |

| us a row, with evicted files | Before | After |
|---|---|---|
| 1.25 million rows, local index | 3.3, 3.4, 3.0 | 0.92, 0.98, 0.93 |
| The same, global unique index | 3.6, 3.2, 3.5 | 1.45, 1.54, 1.50 |
| 12.5 million rows, local index | 3.4 | 2.2, and once 3.7 |
| The same, global unique index | Not measured | 5.5, once |

The runs at 12.5 million precede the large chunks of `ReadSortedKeys()`. Without eviction, the local index took 1.5 us a row there. **So the target of four times is missed, and the gain shrinks with size.**
Overlapping ranges make the compactions write three times the index instead of once, and each batch reads the other ranges' entries. Writing table files, sorted over the whole table, would avoid both.

With four scan threads, the transfer p99 rose from 11 to 67 ms, so a build now gets one while the primary has traffic. It then took 2.3 us a row. The p99 was 8.7 ms in its first 10 s, against 16 and 10 without it,
but **270 ms** over a whole build, against 166 just before it. That needs a quiet disk to settle.

Later, with [kernel readahead](large-stores.md#resizes-as-pipelines), a local index on 16 million rows took 0.95 and 1.36 us a row, against 1.70 without it, and a global one 1.8, all on an overloaded machine.
At 12 million rows they once took 1.5 and 2.6. Four times is still missed.

## Unique keys without the partition column

| Option | Verdict |
|---|---|
| One index for the parent | An insertion costs one search, but a dropped month leaves its entries, which every reader must skip and something must delete. Not built |
| **An index in each partition, and a search of the others** | Chosen. A drop, a resize, a backup and the feed are unchanged |

With 12 partitions, a load took 14.7 and 15.9 us a row at 60,000 and 600,000 rows, against 5.3 and 4.8 with the partition column in the key. Dropping or detaching a partition took 8 to 9 ms at both sizes.
With cold files, each search reads a filter from the disk; that was not measured.

## Refusing a statement that is too large

An estimate can be wrong, so it only decides whether to count. As a separate step the count was never planned, because it cost the round trip that the generic plan had promised. It is now part of the fragment.
On 12.5 million rows, an `UPDATE` of all fails after 4 s without a lock. Before, it locked rows for 10 s, until it had used its share of the memory. That share, often the lower limit, is still found only by the work.

## An independent test

A model-run test by another author ran jobs over 22 kinds of key, procedures, row security and a restore. It compared random writes and DDL on a partitioned table with those on a plain one,
and ran writers at both isolation levels beside 84 index builds, 121 jobs, five resizes and one kill. No batch, entry or key was wrong.
It found that `cluster verify` compared no keys of different partitions, and that two tests of index builds did not assert that their check reads the index. Both are fixed.
At cluster version 5 it ran only the existing simulations, and it only read the refusal of a large statement.
