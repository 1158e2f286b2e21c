# The transfer p99 on the reference layout

## Method

64 groups on 12 hosts of 8 cores, 8 coordinator and 3 manager hosts of 8 cores, 8 client hosts of 4; 4 million accounts, TLS, the report
repeating. Figures are transfer p50/p99 in ms at 60,000/s, from merged histograms, with the stored data verified. Runs in this entry lasted 5 to 10 s, on
builds without the compiler profile, unless stated. The *model* sends only the protocol's messages.

The hosts are shared, and the busiest lost 1 to 3 of 8 cores to other tenants. One configuration gave a p99 of 74 to 90 ms within
ten minutes, which hides any effect under 10%. **So small effects were measured within one run**: temporary switches took their values from the
wall-clock second, by columns of a Hadamard matrix, and adjacent seconds were compared. That gives eight effects on the median to 1 or 2% from
48 s. The p99 stays too noisy.

## What each change gave by itself

Figures within a row are from the same machines, minutes apart. Rows are not comparable with each other.

| Change | Without | With |
|---|---|---|
| [Relays](link-layer.md) on the coordinators' hosts only, pipelined | 35/77 | 31/67 |
| Relays on the data hosts too | 31/67, 26,000 packets/s per data host | 25/57, 13,000 |
| Deltas that the primary probably has are omitted | 48/98, 41 MB/s per coordinator | 42/81 and 46/90, 16 MB/s |
| Whole transactions lock first (other machines; the model gave 23/40 and 24/45) | 39/79 | 29/58 |

| Change, alternating by the second | p50, interactive | p50, pipelined | Kept |
|---|---|---|---|
| No bare acknowledgements (`SocketReader`) | -2.7% ± 0.9 | -5.6% ± 1.1 | Yes |
| Entries leave for distant standbys before the primary's flush starts | -1.9% ± 1.0 | -2.6% ± 1.6 | Yes |
| 8 manager batches per round trip, not 4 | -1.4% ± 1.0 | -1.8% ± 1.6 | Yes |
| Pacing at 0.9 round trips, not 0.5: coordinator to data host | +0.6% ± 1.1 | +0.2% ± 1.7 | No |
| The same between data hosts | +0.7% ± 1.1 | +0.9% ± 1.6 | No |
| The same to the managers | +1.2% ± 1.0 | -0.6% ± 1.7 | No |
| A burst of 4 unpaced writes, not 2 | 0.0% ± 1.1 | +2.0% ± 1.6 | No |
| The relay starts a turn at most every 0.2 ms | +1.7% ± 1.0 | +1.3% ± 1.6 | No |

## Deltas

Each of a coordinator's 512 links carried every delta. Three designs were weighed, and the first was built:

- **Send only the last few.** A primary gets a request every half millisecond from somebody, so it lacks little. With an overlap of 16 bytes per group there
  was one gap a second in the whole cluster, and with 8 there were 157. The overlap is counted from the loop's previous update, because after a stall of the manager
  every loop would otherwise omit the same deltas at once. The bytes per transaction still grow with the number of groups, but no longer with the loops.
- **One feed from the manager to each host** trades bytes for packets on the manager's host, which every transaction passes twice.
- **A mirror that may lag.** A writer that has finished in an older snapshot has finished in the reader's, so only a request that meets a very recent write
  needs the exact list. That would make the traffic independent of the cluster's size, and is the one to build for 1,000 machines.

## Wrong guesses

- **Fewer packets are always better.** Pacing at 1 and 1.5 round trips gave 44/91 and 45/92 against 38/74, in separate runs. Within one run the optimum is flat.
- **BBR's pacing delays the shared connections.** Reno gave 39/79 against 40/79, and 25/54 against 25/57.
- **Fewer loops per coordinator help.** Once, 3 loops gave 41/78 against 44/93. Later, 4 gave 25/57 and 26/60 against 26/55 and 26/54. The default stays.

## What bounds it

A pipelined transfer is ten one-way hops and two flushes. Under load a trunk's round trip is about 4 ms, and a data host's flush 1.4 to 1.7 ms.
The median is within 10 to 20% of the model's. The p99 follows the worst host: in one run the eight coordinators had 35 to 45 ms, except for one with 69, on which
the model had 83.

An interactive transfer is further from the model: 46/118 against 34/67. Its p99 is a transfer that conflicted, as 3% do, so it pays about 2.5 times
each delay. A statement takes 1.5 to 3 ms more than the trunk's round trip. About 1 ms of that is pacing, and the run queues explain only 0.3 to 0.4 ms. The rest is not traced yet.

Not built yet: shared memory to the relay; decisions read from the deltas; votes sent straight to the manager, which would save one hop of ten; and a
decision replicated beside the prepares, which would save two hops and a flush.

## The series against 0.1.0 and the model

Release build of 8113f9a, three alternating rounds of 15 s; [the performance page](measurements-cluster.md) has the product's figures. The model's
latencies were merged in the same way (`relay=1 loops=3 pace=1 lazy=3 wait_die=0 copies=4`).

| Clients | Model | Product | Ratio of the p99 |
|---|---|---|---|
| Pipelined, remote | 23/47, 24/52, 26/53 | 26/46, 27/62, 30/59 | 1.0, 1.2, 1.1 |
| Interactive, local | 37/83, 32/71, 38/81 | 45/122, 46/139, 52/150 | 1.5, 2.0, 1.9 |

Three runs that were meant as load B lacked `--profile B`. They show only that 33,600 connections cost load A little: 47/137, 48/131 and 54/168.

An idle cluster is not fast: 16 interactive transfers and other transactions a second had a transfer p50 of 35 ms. 0.1.0 was not run beside it, but had 21 ms
at 2,000/s on other machines. If the relays' wake-ups are the cause, an idle channel should prefer the direct route, as a bulk one does.

## An unexplained stall, and a suspected amplifier

In the 5-minute run, the clients of one coordinator began to fall behind at second 157, committed almost nothing from 169 to 176, and had caught up by 183. Its manager
sessions expired. Over the life of the machines, its host's interface had dropped 19,371 outgoing packets, against 1 to 3 on the other seven, and it had retransmitted 3,072 SYNs,
against about 15. No primary handed over, and `cluster verify` passed.

What slowed that host first is unknown. But the SYNs are probably the link layer's own: when a host's whole network is congested, all its channels stall together, and
each probes a direct route and several forwarders. That is over 500 TLS handshakes through a saturated tunnel, and any channel that moves sends more packets afterwards.
**So the route search may turn a slow host into a stopped one.** It needs a limit on a loop's concurrent probes, and should not leave a relay whose trunk still delivers.
A test needs a simulated packet rate limit, which the simulator lacks.
