# Placement and scale on separate machines

## Questions

One machine has neither steal that differs between hosts, nor a network, nor the cores for 256 groups.

1. On the [reference layout](../docs/performance.md#separate-machines): does [the new placement](settled-placement.md) settle under real steal? What are the pipelined peak, load B, and the slowest transaction when a zone falls silent?
   Is the interactive median higher than that of 0.5.0 once the primaries stay?
2. On about 1,000 machines, in an open loop: is 400/s for each core sustained at a p99 of 500 ms, through the loss of the manager primary and a tenth of the data machines?
   What does a commit cost at 256 groups against 64, and why are the last machines last?
