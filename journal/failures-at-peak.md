# Failures at peak

## Questions for separate machines

The simulator and local processes meet the limits at 300 to 3,000 transactions/s. One machine cannot carry 60,000/s on 64 groups with a margin for recovery,
and has no real round trips. These questions need the [reference layout](../docs/performance-cluster.md#machines):

1. For each fault of each role, how slow is the slowest transaction, and how soon is the p99 back?
2. Do 2,500 clients of a dead coordinator write again within 5 s?
3. Does a slow coordinator raise the others' p99?
4. What do a reseed and a backup cost?
5. Why do one or two coordinators set the p99 at 120,000/s, and why did the fee load once stall for 3 s?
