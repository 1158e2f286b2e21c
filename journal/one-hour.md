# One hour at peak

## Question

Do the p99 and each node's memory stay level for an hour at 60,000/s on 40 million accounts, with one snapshot held across a manager and a data failover, and does anything
fail over without a fault? One machine carries neither 203 nodes at that rate nor their data.

## Result

[The manual](measurements-hour.md) has the figures. The data was on the machines' root disks. The minutes' histograms were merged afterwards, by a build that prints them.

| Expectation | Finding |
|---|---|
| Old versions raise the p99 | Wrong. A minute's p99 has a correlation of 0.04 with time, and 0.37 with the worst machine's CPU steal. The data machines' CPU use rose from 3.4 to 3.6 cores |
| Old versions grow without limit | RocksDB's estimate flattened at 1.1 million per group of 625,000 accounts. An account has at most one old row and one lock marker. On the one machine that we checked, they were gone within 20 s of the end |
| The history outgrows its sixteenth of the row cache | Probably: from minute 28, misses rose to 240 a second per group. The p99 did not follow |
| Nothing fails over without a fault | 94 handovers for slow round trips, 51 of them on one machine, which had 0.7 idle cores beforehand. Each return set up the next handover |

Four times, within 10 ms of a handover, the new manager primary closed the link of a coordinator that had asked for a snapshot too early. No client got an error.

## Memory

A primary's memory beside its row cache grew from 48 to 95 MiB while that cache grew by 220 MiB. Only 7 MiB of that are RocksDB's indexes and filters.
We guessed that jemalloc's rounding of the pages, which the cache does not count, is the rest. Rounding their capacities to its size classes changed nothing measurable: in
one local minute each, the excess grew by 8 MiB for 50 MiB of cache, with and without. That change was dropped, and the cause is open. At this ratio a full cache of 2 GiB would exceed its budget.
