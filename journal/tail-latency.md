# Where a transfer's 30 ms go

## Questions for separate machines

A pipelined transfer has five round trips and three flushes in sequence, and its p50 on the [reference layout](../docs/performance-cluster.md#machines) is 30 ms.
There a packet, a flush and a wake-up cost far more than on one machine, and lengthen each other, which neither the simulator nor loopback reproduces.

1. How long is each hop, and how much of that is a batching delay?
2. Which intervals for trunk writes, log batches and turns give the lowest p99? A temporary build changes them at random every second of one run.
