# A report that holds its snapshot for an hour

`benchmarks/long_report.py` runs the test; [docs/performance.md](../docs/performance.md) has the result of the full hour.

## How it judges

- The load is an open loop at a fixed rate, so a slowdown shows as latency and as unsent transactions.
- The load generator keeps one p99 for each second, from which a window's p99 cannot be computed. The script requires both their median
  and their mean, which a single stall moves, to stay within 20%.
- "Memory is flat" compares the end with the middle of the run, since the caches fill first. They are limited to 128 MiB, so that they
  are full early and do not hide a leak.

## What it found

**The count of old versions never returned to zero.** The first rehearsal waited for it until it timed out. The versions were deleted, but by
a range deletion, and RocksDB counts the keys under one until it compacts them, which was requested only above 1 MiB. The first fix (0d1286a)
lowered that limit for the history and changed nothing: the size estimate left out the memtable, where the last records are. With the
memtable included the count is zero within seconds. The compaction flushes the memtable, which broke a model test that expected a
reopened store to have lost every unflushed batch. The interface promises only a prefix, and the test now checks that.

The count still leaves out up to 16 MiB of records that are only in the row cache, so it rises in steps.

**The first long run was overloaded.** On an 8-core virtual machine with all 17 nodes, 10,000 transactions/s was more than it carried: about
9,500 without the report and 8,500 with it, so latency measured only the backlog. After 21 minutes it had 3.06 million old versions, and the
nodes' total memory had been level at 2.2 GB since minute 12, against 1.57 GB without the report.
