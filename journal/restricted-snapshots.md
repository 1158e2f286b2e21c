# Data primaries without deltas

## Problems

1. Every data primary mirrored the manager's list, so each request carried deltas in proportion to the number of groups. Beyond 20 KiB of them, and after
   every gap, it carried a whole list, which added to the congestion that had caused the gap.
2. The mirror dropped a snapshot once it was pinned, after 5 s. The coordinator then sent its whole list to each group again, up to four times a second.

## Pinned snapshots, by themselves

Keeping pinned snapshots in the mirror, within 32 MiB, fixed the second problem (3003e640). The coordinator's CPU time for a point read under a snapshot of
7 s, in microseconds, over two batches of 1,000 reads on 4 groups, on a machine with other load:

| | 17,000 in flight | Few in flight |
|---|---|---|
| Before | 44, 56 | 32, 33 |
| After | 28, 37 | 26, 38 |
| With the design below, two runs | 24, 25, 29, 30 | 26, 24, 31, 30 |

## Options for the first problem

`scale_benchmark` runs the production code in the simulator: one host and 450 pipelined transactions a second per group, and a coordinator with 2 loops per
15 groups. It counts what crosses hosts, without TCP's acknowledgements and the heartbeats of connections. CPU time and bandwidth are free there.

| Design | Bytes per transaction from coordinators to data hosts, at 16, 64 and 256 groups |
|---|---|
| Coordinators forward the last deltas | 249, 897, 4,867 |
| The manager feeds each data host | Rejected in f3ce196b, whose journal has the figures: 1,200 packets a second per data host from the manager |
| **Chosen: [only the IDs that concern the group](../src/datanode/README.md#snapshots)** | 141, 149, 156 |

The last row also has ordered locks. The bytes in the other direction went from 84, 86 and 87 to 87, 87 and 88, and the packets did not change.
The transfer p99 at 16 groups first seemed to rise from 37 to 40 ms. With ordered locks on both sides it is 40 ms before and 39 ms after.

Real processes with 4 groups show neither a gain nor a cost. In three alternating runs of 40,000 interactive transactions, the primaries took 3.5, 3.3 and 4.0 s of
CPU time before, and 3.4, 3.3 and 4.2 s after. The coordinators took 6.7, 6.5 and 5.6 s before, and 6.6, 6.6 and 5.4 s after. Larger clusters were not timed.

## Differences from f3ce196b

- **No assumptions.** There a request took an unknown writer to be in flight, checked that before its first chunk, and restarted if it was wrong. Spills, later chunks,
  errors and lock markers each needed a rule. Here the lookup waits, for the answer or for the decision, whichever is first. A writer needs that decision
  for its lock anyway, so it pays a query but no further round trip.
- **Pinned snapshots stay restricted.** There they were sent whole, with a cache of 16, which 1,000 old transactions defeat. Here a committed writer stays recorded
  while a pinned snapshot may list it, by the rule that retains its predecessor's row.
- **NOWAIT and SKIP LOCKED** ask about a prepared holder at the statement's latest version. They no longer learn from the list that the manager has aborted an
  *unprepared* holder; that takes its decision or a heartbeat.
- **A late request** of an ended transaction is refused only below the highest `xmin` seen. A heartbeat removes any other.

Two of the eight mutations first went undetected by the new unit tests: a vote's bound that is one too high, and an inherited writer taken as not having voted.
A model-labelled review found that a late request with the ID of a committed writer could change that writer's status. Each now has a test.

## What still grows with the cluster

| | 16 groups | 64 | 256 |
|---|--:|--:|--:|
| Packets per transaction, coordinator to data | 1.9 | 2.1 | 2.5 |
| Packets per transaction, data to coordinator | 1.9 | 2.2 | 2.6 |
| An idle coordinator's packets per second to the data hosts | 88 | 358 | 1,423 |
| Bytes per transaction, manager to coordinators | 35 | 35 | 76 |

The first three come from the heartbeats and acknowledgements of links. f3ce196b sends those only while a link waits, which is not ported.
The last is the deltas, which every coordinator loop still gets.
