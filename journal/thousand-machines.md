# The first run on hundreds of machines

## Questions

The simulator has free CPU time and bandwidth, and one machine has neither the cores nor a network. So these need separate machines:

1. What is the throughput per core at 256 groups against 64, with one node per small machine?
2. What is the highest verified rate on the largest such cluster? The target is 400,000/s.
3. Does that rate survive a manager failover, and the loss of a tenth of the machines?
4. How much headroom does the manager have, and what breaks first?

256 groups of three are the largest power of two within 1,000 machines, so one cluster of that size answers all four, together with one of 64 groups.

**868 machines were refused: at most 500 were available.** So the large cluster has 484, with two data nodes on each machine of two cores.
