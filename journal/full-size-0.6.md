# Reservable columns, send windows and the pacing grid at full size

## Question

[Reservable columns](../docs/hot-accounts.md), [backpressure and placement](slow-hosts.md) and the [pacing grid](pacing-grid.md) were measured on one machine only, whose hosts share a clock, a kernel and a scheduler.
What do they gain or cost against 0.5.0 on the [reference layout](../docs/performance.md#separate-machines), and where does the time go now? The targets are defined on that layout, so no smaller cluster answers this.
