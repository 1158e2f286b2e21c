# A store of years

**Problem.** A model-run stress test with 47 million ledger rows in one group found work and memory that grow with the store: a rollback that scans it, filters outside the cache,
a copy that cannot resume, and polls that walk deletions. The design target is 2 TB in a group. Nothing here ran above 2 GB, so each figure for 2 TB is extrapolated.

The measurements use one group on one machine, 625,000 accounts, a ledger of 1.6 or 16 million rows with a unique uuid and an index on the time (0.2 and 1.9 GB), and `cache_size_mb = 128`.
The cluster had 6 or 8 cores to itself, but all three members shared one disk with other work. "Before" is release 0.5.0.

## How long the log is retained

The primary kept 4 GiB until 30 s after a transfer. A receiver that verified for longer found the log gone, and started again.

| Option | Verdict |
|---|---|
| A longer timeout | Any constant fails at some size |
| Retain for every connected member that lags | A paused process keeps its link. Not built |
| **From a member's first rejected append until it has caught up, while it answers** | Chosen. It needs no new message, and a new primary learns of the catch-up from the next rejection |

For an absent member the limit is the store's size, because a longer log costs more than a copy. It is capped at 32 GiB, since a start reads the whole log. That read is what stands in the way of more.

## Rollback

| Option | Verdict |
|---|---|
| Keep spills in files, and ingest them at the commit | A stored row is also its lock, and the transaction reads it. Both would need a second index |
| A compaction filter | The set of aborted loads would have to last until the last level is rewritten |
| More key ranges | Fails for random keys |
| **A list of keys beside each spill** | Chosen. A commit pays for writing, reading and deleting the keys once; that was not timed |

After a rollback of 5,000 rows with evicted files, each standby read 470 to 510 MB at 0.2 GB and 2.4 to 2.7 GB at 1.9 GB. It now reads less than 1 MB at both sizes.
The archive's copy of open loads (`ScanUndecided`), and the export of a load above 128 MiB during a resize, still scan the load's range, and could use the lists.

## Filters and indexes

| Option | Verdict |
|---|---|
| `cache_index_and_filter_blocks` | A file of 0.5.0 has one filter of megabytes, which each miss would read. Pinning those would leave the cache no room. Not built |
| **Partitions of 16 KiB, with resident top levels that the block cache gives up** | Chosen. 0.5.0 reads these files, and was seeded with them |

| At 0.2 GB and at 1.9 GB | Before | After |
|---|---|---|
| Memory of open files | 9 and 76 MB | 0.04 and 0.24 MB |
| Read by a start | 18 and 80 MB | 10 and 10 MB |

Three alternating runs of 5 to 7 s, each after `VACUUM FULL` with that binary. "Evicted" drops the table files from the page cache five times a second.

| Wallet | Before | After |
|---|---|---|
| 0.2 GB, evicted, closed loop, thousand/s | 17.4, 14.6, 16.1 | 15.5, 15.6, 16.3 |
| 1.9 GB, evicted, closed loop | 17.8, 16.3, 17.0 | **9.8, 12.0, 11.4** |
| The same, primary's CPU for each commit, us | 63, 69, 72 | 160, 129, 141 |
| 1.9 GB in the page cache, closed loop (two runs) | 16.2, 13.3 | 15.3, 14.1 |
| 1.9 GB, evicted, 1,000/s, transfer p99 in ms | 10.8, 6.4, 12.8 | 8.6, 7.8, 9.9 |

So the bound costs a third of the peak when no cache holds the filters: each uniqueness check of a random key then reads a partition from the disk. The old build used 70 MB more in those runs.
What stands in the way is the fixed quarter of the cache that RocksDB gets, and that a check waits for each level's read in turn.

A later model-run test tried to win that back, at half the size: 1 GB, 312,000 accounts and `cache_size_mb = 64`, evicted, on 6 cores, in alternating runs of 5 s on one store. Each row is one change by itself.

| Change | Closed loop, thousand/s | Page cache misses for each commit | Verdict |
|---|---|---|---|
| None | 6.5, 6.6, 6.4, 6.4, 6.2 | 1.4 to 2.3 | |
| **A non-blocking call issues no read after its first miss** | 7.3, 6.5, 7.1, 7.2, 6.7 | 0.9 to 1.3 | Chosen, for 8%. RocksDB ignores the miss of a filter, and started a disk read of the index or a data block that the blocking call then did not need |
| 95% of the block cache for high priority, instead of half | 6.4, 7.1, 7.5 | 1.8 to 2.2 | Not kept. It leaves data blocks almost no room, and its worst run gained nothing |
| Half of the cache for RocksDB, instead of a quarter | 9.1, 7.4, 8.0 | 0.5 to 1.1 | Not kept. It gains 27% where the filters then fit, but takes a third of the row cache from every store, which was not measured. A share that follows the misses would avoid that |

Three things in RocksDB 9.10 were not as expected:

- It reads the whole tail of a file, with every partition, when it opens it, unless the file's `Prefetch()` succeeds. Ours now does for a large tail, and reads nothing.
- `VerifySstFileChecksum()` skips the partitions of a filter. The scrub pins them, which reads them.
- It ignores the failed read of a filter. The node then ran on with the marker of a failed read, and one more failure at any later start discarded the store. The manager's fault test found it. Such a read is now an error.

Files double with each level, which gives about 5,000 at 2 TB, within the MANIFEST's 4 MiB. A load of sorted keys into a table without indexes can instead leave files of 16 MiB, which reach that limit near 0.5 TB.
The four compaction threads were not measured by themselves. The start after a failed read still verifies the whole store before it answers.

## Resuming a copy

| Option | Verdict |
|---|---|
| The source keeps its checkpoint for a while | Needs a lease, survives no restart of the source, and the log can pass it |
| Resume by key range from any peer | The files would be rebuilt from rows, at about 6 CPU-s/GB, and each range would have another index |
| **A new checkpoint for each attempt, and files identified by a fingerprint** | Chosen. Table files are immutable, so only those that a compaction has written are copied again |

Two members compact independently, so the other peer has no file to offer unless it was seeded from the same one. The receiver therefore stays with its source, also when that is now a standby.
If the source is lost for good, the copy starts again.

At 2 GB, 0.5.0 took 10 s and read 4.0 GB on the source. Now it takes 15 to 18 s at the default 128 MiB/s and reads 2.2 GB; at 0.3 GB, 2.7 s.
The transfer p99 at 1,000/s, before and during a copy, was 16 and 20, 20 and 33, **15 and 52**, 14 and 19, 13 and 15, 23 and 14 ms. At 64 MiB/s it was 16 and 17, 15 and 14, 13 and 15 ms.
The run that exceeded twice its baseline was not explained. The rate is fixed, and does not react to latency.

## Polling a queue

| Option | Verdict |
|---|---|
| Write back after a number of deletions | More files in level 0, whose compaction rewrites the ledger's newest level. Not built |
| Skip pages without rows | Still one step for each 8 deleted rows |
| **Move the deletions out of the pages, when a scan meets them** | Chosen. Workloads that scan no deleted range pay one comparison for each dirty page |

With 5,000 messages/s and 8 workers, in steps of 15 s, one run: 1,305, 1,167, 937, 834 and 752 polls/s before; 1,873, 1,800, 1,804, 1,844 and 1,748 after. The primary's CPU time rose from 9.4 to 15.6 s a step, and now stays below 7 s.
After a restart, the first polls still walk RocksDB's deletions once.

## Reports beside traffic

A primary with over 60 writes/s ran one task of a report. The host's load would be the natural input, but `/proc/stat` does not know a container's cores. The limit is now half of the scan threads, and one above 8,000 locking requests/s,
so the peaks on one machine run as before. On 8 cores beside 1,000 transactions/s, a sum by account over more than 16 million rows took 4.5 to 5.3 s (9.8 s in the first run), and now 1.4 to 1.8 s.
The transfer p99 beside it was 13.4, 13.4 and 13.8 ms, and is 15.9, 14.3 and 13.6 ms; without a report, 11 to 14 ms. It was not measured at full size.

## The key format, and moving files (not built)

This decision on files was [later replaced](#resizes-as-pipelines).

`add-group` copies at 50 s/GB and purges at as much. Both experiments used RocksDB alone, once, on a loaded machine.

With the bucket in front of the key, a move would copy whole files, but an ordered scan would merge the group's buckets. On 2 million cached rows in one file:

| Buckets in the group | `ORDER BY ... LIMIT 10` | Whole ordered scan |
|---|--:|--:|
| No prefix | 4.6 us | 78 ns a row |
| 64, as with 64 groups | 202 us | 214 ns |
| 2,048, as with 2 groups | 7,530 us | 713 ns |

With today's keys, a source can scan its store, and write the rows with the moved tags into table files for the target to ingest. A compaction filter can then drop them. In CPU-s/GB, on one thread:

| | 0.3 GB | 2 GB |
|---|--:|--:|
| Export half | 6.2 | 6.3 |
| Export one 65th | 2.8 | 3.2 |
| Purge half | 6.4 | 7.2 |

**Decision: the keys stay, and a move should build files.** A prefix makes each poll of a queue and each range of a secondary index 40 to 1,600 times as expensive, and would rewrite all stored data.
Building files takes an eighth of today's time in CPU, and key ranges can run in parallel. Its elapsed time was 10 to 17 s/GB on the loaded machine, so five times faster needs two threads or an idle core.
Cloning a checkpoint does not help: from 64 to 65 groups, the target needs a 65th of each file of every source.
The hard part is that all three members of the target must have the files before the log names them, which the resumable copy could provide.

## Resizes as pipelines

**The 50 s/GB were the default rate limit:** a GB has 25 million rows and index entries, and half of them moved at 250,000 a second. Without the limit, the scan, the log and the write-back still took turns.
A profile gave 4.5 CPU-s/GB for the scan and 2.3 for each member's write-back, so one thread for each suffices if they overlap, and no file needs to move.

| Option | Verdict |
|---|---|
| Built files | They save the log and the write-back, but not the scan, which is the slowest stage. Three members would need them before the log names them. Not built |
| A compaction filter for the purge | For a half it would write only the remaining rows, but it rewrites the whole store for a 65th, and a returning bucket must wait for each member. Not built |
| Several scan threads | They need bounds for each slice, and would take more from the transactions. Not built |
| **The next scan overlaps the log entry, and 16 MiB may await the write-back** | Chosen, with slices of 1 MiB and a default of 1.5 million rows a second |
| **Kernel readahead for sequential scans** | Chosen. The scan thread's share of time in disk waits fell from 33% to 8% |

One group to two, with evicted files, beside 940 transactions/s (`benchmarks/resize.py`, or its prototype). All six members shared one disk, on 32 cores with a load average of 28 to 78.
The times have a resolution of 1 s, and the purge includes the switch. A p99 is the median of each second's, in ms.

| | Copy, s/GB | Purge, s/GB | p99 before, in the copy, in the purge |
|---|---|---|---|
| 0.18 GB, before | 61, 61, 61 | 56, 55, 61 | 31, 33, 32; 17, 19, 15; 11, 13, 15 |
| 0.18 GB, now | 11, 17 | 17, 11 | 10, 23, 44; 12, 18, 30 |
| 1.9 GB, before | 52 | 52 | 13, 28, 18 |
| 1.9 GB, pipelines without readahead or a limit, load 60 | 18, 16 | 15, 12 | 35, 44, 38; 23, 39, 30 |
| The same with readahead, load 58 | 13 | **15** | 27, 53, 71 |
| 1.9 GB, now, load 28 and 49 | 9.0, 10.6 | 8.9, **14.4** | 11, **58, 39**; 15, **90, 98** |
| The same with the target in `/dev/shm`, load 38 | 8.9 | 8.9 | 13, 13, **32** |
| 1.5 GB, now, load 45 | 10.3 | 10.3 | 20, 41, 50 |

The pipelines' own gain was measured only at 0.18 GB, once, without a limit: the copy took 4 s with and without them, and the purge 3 s against 5. `remove-group` took 14 s/GB, once.
On an idle machine with only the source's primary on the disk, 0.2 GB took 2 to 3 s for each phase in three runs. The p99 was 10 to 11 ms before, 18 to 19 in the copy, and 29 to 51 in the purge, one of whose seconds has the switch's drain.
The three runs at 1.9 GB there reached a timeout of 200 s that included the load.

**So five times is reached at 1.9 GB only while the scan gets a core, and the p99 more than doubles beside a purge, and beside a copy to the same disk.** The copy to another disk did not change it.
A purge makes each member write 3.8 GB for a store of 1.9 GB, half of it in compactions, and the mean flush of the log rose from 0.5 to 1.1 ms. The space returns only as those compactions end.
A rate that follows the flush latency, or the compaction filter, would be the next step.
