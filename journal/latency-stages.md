# A transaction's latency by stage

## Problem

The histograms of begins, statements and commits did not say where the slowest transactions spend their time: the p99 of each stage
belongs to different transactions.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Export each stage's sum for each latency bucket | Exact across coordinators, but about 250 series at factor-of-two buckets, and PromQL cannot easily cut at a percentile |
| A moving estimate of the p99, and counters for what exceeds it | The estimate rises during a stall, which is what it should show |
| The slowest of every 100 transactions | Counts only 1% of a stall's transactions |
| **A histogram with stage sums in each loop, cut at 1% every 5 s** | 28 series, and no atomic operation per transaction. The slowest 1% of a loop's window is not that of the cluster's hour: a rare stall weighs less |

The total is the sum of the statements' durations, which were already measured. `statement` is the remainder, so the stages always add up.
Data nodes report lock waits, which can overlap across groups and are therefore capped by the total. The cost is two reads of the clock for each
queue, snapshot or commit wait, and was not measured separately.

## A first reading

The pipelined wallet at 3,000/s on two groups, on a machine with a load average of 100 from other work. Milliseconds:

| Transactions | Count | Queue | Snapshot | Lock | Statement | Prepare | Decision |
|---|---|---|---|---|---|---|---|
| Writes | 17,925 | 0.0 | 1.1 | 0.3 | 45.6 | 5.9 | 12.9 |
| Their slowest 1% | 179 | 0.0 | 8.2 | 2.0 | 126.1 | 16.7 | 42.7 |

The client's p99 was 401 ms. The stages start when the coordinator reads a message, so they omit the client's wait for a connection and the
time in socket buffers. Waits for table and advisory locks count as `statement`.
