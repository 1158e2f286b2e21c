# Placement and scale on separate machines

## Questions

One machine has neither steal that differs between hosts, nor a network, nor the cores for 256 groups.

1. On the [reference layout](../docs/performance.md#separate-machines): does [the new placement](settled-placement.md) settle under real steal? What are the pipelined peak, load B, and the slowest transaction when a zone falls silent?
   Is the interactive median higher than that of 0.5.0 once the primaries stay?
2. On about 1,000 machines, in an open loop: is 400/s for each core sustained at a p99 of 500 ms, through the loss of the manager primary and a tenth of the data machines?
   What does a commit cost at 256 groups against 64, and why are the last machines last?

The results of the run for those questions were lost, except for what [the placement's entry](settled-placement.md#what-the-model-missed) quotes.

## Questions of the repetition

The targets are defined on the reference layout, so no smaller cluster answers them. Ratios come from runs that alternate with 0.5.0.

1. Which pipelined rate has a transfer p99 within 50 ms? At 60,000/s, is the p99 of interactive clients and of load B at most 0.75 times that of 0.5.0?
2. At READ COMMITTED and 60,000/s, is the p99 at most 0.7 times that of 0.5.0, and at most doubled by 10 fee accounts with a reservable balance? Does TPC-C on 128 warehouses reach 9,300/s?
3. Does the pipelined closed loop reach 400,000/s at a p99 of 200 ms? How many moves of primaries are undone within 5 minutes? Does the slowest transaction take at most 10 s when a zone falls silent?
4. Are the members of a destroyed host replaced with the p99 at most doubled? Do writes resume when a second member restarts a minute after the loss?
