# RocksDB alone, or a row cache in front of it

All figures are from a 32-core AMD EPYC virtual machine that was shared with compilations and other tests (load average 60 to 120).
Throughput on it varied by a factor of two between identical runs, so only CPU time per operation is compared.

## Problem

The first end-to-end version ran the balance report in 300 to 440 ms, against about 130 ms for PostgreSQL, and RocksDB's point reads
were 15% of the primary's transaction thread. `benchmarks/storage` replays one group's share of the wallet (1 million accounts,
2 million updates and inserts) against the row store:

| RocksDB alone | CPU time | Per transaction of the mix | Sum |
|---|---|---|---|
| Write of a row, with flush and compaction | 4.0 us | 1.5 rows on 3 members | 18 us |
| Read of an account | 5.3 us | 1.2 | 6.3 us |
| Read of an absent key | 1.3 us | 0.9 | 1.1 us |
| The last 10 ledger rows | 21 us | 0.1 | 2.1 us |
| Scanned row | 0.4 us | | |

That is 28 us of a budget of 100. The floor is the memory system: about five dependent cache misses to find a row among a million,
or roughly 1 us here, and a few nanoseconds to scan one. One reason for the distance is that Debian's `librocksdb.a` is compiled with
assertions and test hooks; `SyncPoint::Process` appears in the profile of a scan.

## What did not help

One run each, in parallel, with the memtable flushed before the reads:

| Change | Account read | Scanned row |
|---|---|---|
| None | 4.6 us | 346 ns |
| Hash index in data blocks | 4.4 | 350 |
| Restart interval 4 | 4.6 | 363 |
| 16 KiB blocks | 4.4 | 356 |
| No compression | 4.7 | 349 |
| Compaction at 2 level-0 files (doubles its CPU) | 4.7 | 333 |
| Transparent huge pages in jemalloc | 4.4 | 384 |

The wrong guess was that the memtable dominates reads: without flushing it first, the read took 4.9 us. It does dominate writes; ten
times larger batches only lowered them from 3.2 to 2.1 us.

Two designs were dropped before they were built. A memtable of sorted runs needs RocksDB's `Arena` and `LookupKey`, whose headers
are not public. A hash cache of single rows cannot serve a scan or an absent key, and uniform reads of a million accounts warm it
too slowly to matter in a short run.

## Decision

An ordered cache of whole key ranges that also buffers writes (`src/storage/README.md`). RocksDB alone is the parent of commit
6235da9, and remains available to the benchmark and the manager. CPU time in ns, three alternating runs each:

| | RocksDB alone | Cache, through the memtable (c9bfa56) | Cache, ingesting table files (065becb) |
|---|---|---|---|
| Account read | 5434, 5090, 5264 | 1617, 1372, 1363 | 1490, 1526, 1222 |
| Absent key | 1261, 1226, 1295 | 1365, 1285, 1297 | 1419, 1285, 1053 |
| Last 10 ledger rows | 20566, 21461, 21064 | 1503, 1380, 1455 | 1564, 1373, 1140 |
| Scanned row | 411, 411, 379 | 36, 38, 39 | 42, 38, 30 |
| Write with flush and compaction, primary | 3934, 4206, 3907 | 3161, 2986, 2926 | 2421, 2104, 1689 |
| The same, standby | as above | 2472, 2550, 2329 | 1775, 1525, 1664 |

The sum for the mix falls from 28 us to 11 us. The command is `storage_benchmark DIRECTORY 1000000 256 4000` for the first column, and
`... 64 4000 192` for the others, with 0 in place of 192 for a standby.

**The cost.** When nothing is cached, a read pays for the page lookup too: 5.5 to 6.0 us for an account, and 2.5 us instead of 1.3 for an
absent key. The cluster figures below are for a warm cache, which the load itself had filled; a new primary starts cold.

In a cluster (4 groups, 4 million accounts, closed loop with a report, data in memory, three alternating runs):

| | RocksDB alone | With the cache (065becb) |
|---|---|---|
| The report on an idle cluster, ms | 300 to 437 | 96 to 142 |
| Primary's transaction thread, us per transaction | 113, 101, 105 | 100, 87, 97 |
| Write-back threads of the three members | 15.6, 16.6, 16.0 | 7.4, 8.3, 14.1 |
| Transactions per second | 7,500, 10,600, 9,600 | 10,000, 10,200, 17,000 |

The throughput figures are noise. The transaction thread is far above the storage cost because at this rate it is woken for
almost every message: about 60% of its profile is system calls and the scheduler, and no function of the data node exceeds 5%.

That comparison was repeated end to end later, since its throughput was noise. b6b1058 takes the cache out, and 305d5f1 restores it; the change was measured on 4ba446e.
`benchmarks/compare_versions.py --accounts 4000000 --cluster "--groups 4 --coordinators 2 --event-loops 2" --load "--connections 256 --threads 2"`, with the report repeating,
on disk and on 11 reserved cores of a shared machine. Three alternating runs of 5 s, each with the verdict `pass`:

| | RocksDB alone | With the cache |
|---|---|---|
| Transactions per second | 13,774, 15,005, 15,364 | 16,158, 14,469, 17,453 |
| Data nodes with their scans, us per transaction | 334, 372, 358 | 275, 283, 294 |
| Transfer p99, ms | 61, 56, 53 | 49, 56, 46 |

The cache saves a fifth of the data nodes' CPU time. The ranges of throughput overlap.

## Later changes, each by itself

**The per-row path of a scan (c9bfa56).** The visibility check built a whole row version, and each merge allocated a vector. The report,
median of four, in three alternating pairs: 185, 162, 140 ms before and 160, 134, 126 ms after. About half of what remains is SQL.

**Reads from the page cache (f6196c1).** A block-cache miss went to a worker even when the kernel had the page. Now the transaction
thread tries `preadv2` with `RWF_NOWAIT`. With a 4 MiB cache, the read workers' CPU per transaction fell from 19.5, 19.0, 20.5 us to 1.2,
1.4, 1.9 us, and the transaction thread's did not change (83, 80, 82 and 78, 83, 83 us). Throughput was 5 to 9% lower in each pair
(13,300, 12,500, 15,400 and 12,100, 11,900, 14,300), which is within this machine's noise but should be checked on a quiet one. The
first attempt to measure it showed no gain, because tmpfs refuses `RWF_NOWAIT`.

**The replaced row's writer in the log (fa53ac6).** While a snapshot is pinned, write-back read the old row of every write on all three
members. Now it reads only rows that the snapshot may see. In the benchmark, changed to pin a snapshot and with 250,000 accounts
and no cache, write-back fell from 3486, 3051, 3607 to 1125, 1429, 1204 ns per row. A 20-second cluster run showed nothing (29.3, 28.8, 23.0
and 26.8, 27.3, 26.9 us per transaction): early in a report nearly every account still needs its read.

**Prefetching a group's pages (d5ad8fd).** Write-back prefetched the headers of eight pages together, but then waited for the records of
each. Prefetching those together too lowered the benchmark's write-back on a primary from 1394, 1469, 1502 to 1089, 1197, 1338 ns per
row. A standby's did not change (688, 855, 919 and 735, 759, 874). The runs were simultaneous, on 11 reserved cores.

**Huge pages** (jemalloc's `thp:always`; added in f704fd8, removed in 4a4d377). A cached point read takes 1.3 us, mostly in misses on
the way to its page, and a TLB miss is costly in a virtual machine. The evidence conflicts:

| Run | Ordinary pages | Huge pages |
|---|---|---|
| Benchmark, read of an account, ns | 1286, 1413, 1421 | 1127, 1147, 1400 |
| 4 million accounts, no report, shared machine, primary's loop, us per transaction | 69, 61, 57 | 62, 52, 53 |
| The same with the report and 4 arenas | 58, 59, 61, 53 | 56, 53, 56, 58 |
| 1 million accounts, quiet machine, all roles, us per transaction | 182, 190, 177 | 196, 192, 182 |
| An idle data node, MiB | 19 | 47, or 27 with 2 arenas |

A gain that a quiet machine does not confirm is not worth the memory of 203 processes. `MALLOC_CONF=thp:always` in the environment
turns them on.

**What is left.** Storage takes about a sixth of the primary's loop: 4% to find the page, 2% within the page, and 7% for the overlay's
B-tree. Write-back takes 6 to 7 us per transaction on the primary and 8 to 11 on the two standbys together: a third for the pages, a third for
writing table files, and an eighth for sorting. Compaction adds about 0.7 us per row in the benchmark. A flat page index and a hash filter
in front of the overlay might each save 1 to 2 us. Neither was built.

## Larger runs

[Data that is larger than memory](larger-than-memory.md) and [the long report](long-report.md) have later ones.

| Run | Result |
|---|---|
| 40 million accounts on 4 groups with a 32 MiB cache; the files fit the page cache | One `COPY` loads them in 45 s, and no data node exceeds 104 MiB. The transaction thread takes 126 us per transaction against 105 and 103 with 4 million; throughput was 8,300/s against 8,400 and 7,300. Reads that reach the disk were not measured |
| A snapshot held for 10 minutes at 9,700 transactions/s, 2 million accounts on 2 groups, 96 MiB cache | All totals right. The primary stayed between 181 and 215 MiB from the third minute on. The store did not shrink afterwards, because RocksDB had no reason to compact the deleted history; deleted ranges are now compacted at once |
