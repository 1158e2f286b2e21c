# A report that holds its snapshot for an hour

`benchmarks/long_report.py` runs the test; [another entry](cluster-figures-0.1.0.md) has the result of a full hour, which ran on separate machines without this script.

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

**A second run on such a machine, at 5,000/s, was abandoned after 19 minutes.** It held a p99 of 19 to 53 ms for 15 minutes, and then fell 20 s behind
and caught up again. That machine lost 1.3 cores to other tenants on average and had little to spare, so the run could not tell the host from the server.

## The full hour

On 10e03ba and 39 machines, at an estimated 40% of their peak. A first start at 20,000/s was stopped within two minutes, since one coordinator's machine had
lost a third of its CPU. Medians of each second's transfer p99, by 5 minutes: 59, 67, 65, 66, 56, 88, 71, 70, 89, 67, 54, 63 ms. The mean rose from 68 to 80 ms,
which is within 20%, but it was 122 to 168 ms while that machine was starved again. Without a report the median was 50 ms, so the aim of 10% is missed.

The data nodes' memory, by 10 minutes: 7,600, 8,281, 9,197, 9,836, 10,122 and 10,346 MiB. This fails the script's rule of 10% over the second half. The
growth was slowing, and fits caches of 64 MiB that 39 million new rows were still filling; the 8-core machine, with six times the writes
per group, was level from minute 12. No run has shown a whole level hour.
