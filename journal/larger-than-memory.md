# Data that is larger than memory

## Problem and method

The earlier run with 40 million accounts had its files in the kernel's page cache, so no read reached the disk.
`benchmarks/larger_than_memory.py` evicts every node's table files with `posix_fadvise(DONTNEED)` ten times a second, which needs no
privilege, and proves it by the nodes' `read_bytes`. A group's 10 million accounts are 370 MB as rows and 133 MB as compressed files; a
node has 32 MiB of cache.

Unless stated otherwise, the figures are from 11 reserved cores of a shared virtual machine, with 256 closed-loop clients for 8 s. All 12 data nodes, and unrelated
builds and clusters, used one virtual disk, so identical runs differ by up to a factor of two. Whether the host cached that disk
is unknown. The runs called the script's `run_round` on clusters that were loaded once.

## Results

| Accounts | Table files | Report | Transactions/s | Transfer p99, ms | Disk bytes per commit | Report, ms |
|---|---|---|---|---|---|---|
| 4 million, default cache | | repeated | 16,000, 18,300, 15,400 | 70, 58, 68 | 0 | 45, 43, 50 |
| 40 million (alternating with the above) | evicted | repeated | 4,900, 9,100, 10,200 | 223, 108, 97 | 50,000, 19,000, 18,000 | 5,800, 4,600, 4,500 |
| 40 million (one run) | page cache | none | 18,100 | 65 | 0 | |
| 40 million (the next run) | evicted | none | 14,500 | 74 | 5,400 | |

No transaction failed, every report was right, and no data node exceeded 175 MiB. With the report, throughput is 31, 50 and 66% of that
with 4 million accounts, so **the aim of 70% is missed**. Reading from the disk by itself cost 20%, in one pair of runs.

**A disk read blocks no other transaction.** The script samples the state of the primaries' threads up to 100 times a second. In each of
the 11 runs with evicted files, the mean number of event loops in a disk wait was 0.000, and that of read workers 0.3 to 1.8. The loop
does pay for submitting the read: `iowrite16`, the virtual disk's notification, is 5% of its profile.

## On machines of their own

The script itself at commit 10e03ba, with `--rounds 3 --duration 15`, on two otherwise idle 8-core virtual machines. The 4 million accounts
(`--accounts 4000000 --cache-mb 0`) ran separately, and did not alternate with the 40 million. All checks passed, with the report repeated.

| Transactions/s | First machine | Second machine |
|---|---|---|
| 4 million, median and range of six runs | 11,900 (8,700 to 15,200) | 8,900 (7,600 to 10,000) |
| 40 million in the page cache | 10,100, 8,600, 9,600 (81%) | 7,500, 6,500, 8,900 (83%) |
| 40 million, evicted | 7,000, 6,700, 7,800 (**59%**) | 5,800, 6,700, 5,800 (**65%**) |

The evicted runs read 18 to 27 KB from the disk per commit, and their reports took 5 to 19 s. On average at most 0.001 event loops and 0.6 to
1.7 read workers were in a disk wait.

## What bounds it

1. **The scan reads through RocksDB**, at about 450 ns a row against 28 from the row cache, and takes about 120 MB/s of the disk that the logs
   are flushed to. No function exceeds 8% of it; Debian's build of RocksDB has its assertions on.
2. **A report of 5 s pins its snapshot.** Write-back must then read each superseded row, on all three members. On the standbys it grew
   from about 10 to 65 to 85 us per transaction. The remedy is to log the superseded row, which the primary has just read. Not built.
3. **A point read that misses costs about 55 us** on a read worker, a third of it in context switches.

## Options

**A scan no longer fills the block cache (b98b030).** It already stayed out of a full row cache. Not measured by itself.

**Overlapping the reads of write-back** (added in 355389c, removed in a5c0a52). A read with `RWF_NOWAIT` that fails has started the
disk read, so trying 32 keys that way before waiting for the first overlaps them without a thread. The standbys' write-back threads
switched context half as often, but throughput was lower in each pair: 7,100, 4,400 and 9,000 against 10,200, 8,400 and 10,700. The likely
reason is that 12 deep queues delay the log flushes on one disk. With a disk for each node it may win. As it is, one thread's serial
reads limit a group's updates while a snapshot is pinned, and prepares wait once the backlog is full.

**Reads from the page cache on the loop's thread (f6196c1), checked again.** 40 million accounts in the page cache, no report: 18,400,
17,700 and 13,200 transactions/s with them, and 17,300, 15,700 and 15,600 with every miss of the block cache sent to a worker. The earlier
loss of 5 to 9% in every pair did not repeat, and neither is a gain shown. They stay for the CPU time that they save.

**Partitioned indexes and filters in the block cache.** Not built. They would bound the 1.5 bytes per row (by arithmetic) that RocksDB keeps
outside the cache, but 12 MB of filters do not fit a block cache of 8 MiB, so a point read would cost a second disk read.
