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
each delay. A statement takes 1.5 to 3 ms more than the trunk's round trip.

## Where an interactive transfer's time goes

Temporary timestamps in the trunks gave the parts of one statement's 6.6 ms (means, 60,000/s):

| Part | ms |
|---|--:|
| Between the two relays, there and back | 4.25 |
| Four local hops | 1.1 |
| Pacing, both ways | 0.5 |
| Lock waits | 0.2 |
| The rest, mostly the two loops' turns | 0.6 |

No part is large but the first, and that is 2.3 ms on idle hosts. The hosts' kernel packs threads onto few cores, so with 3 of 8 cores idle, our loops still waited for a core as long as they ran. These
attempts on the scheduler all failed (p50 in ms, alternating within one run; the control had 47 to 50):

| Attempt | p50 |
|---|--:|
| A spinner of the lowest priority on every core, so that none halts | 47.0 |
| The relay spins for 0.3 ms before it sleeps | 44.9 and 47.8, against 47.3 and 50.3. It costs most of a core, and shared memory removed its gain |
| `SCHED_FIFO` for the relay; for the loops too | 58; 69. They then delay the tunnel's threads |
| `SCHED_BATCH` for both; `SCHED_IDLE` | 47.6 and 49.2; 56.5 |
| Keeping them off two cores; one core for each | 59; 446 |
| The loop flushes its log itself | 61 |
| A log batch at most every 3 ms | 48.9 |
| No report | 47.4. Two separate runs had suggested a gain of 13%, which was noise |

3 and 4 loops per coordinator gave 54 and 56 in separate runs, between two of 48 with the default of 8. A profile of a coordinator is flat.

So tuning has ended, and only fewer sequential hops help. Two ideas for the INSERT statements were rejected. Answering one before its unique check changes the error that a client
sees. Predicting the last one from the earlier parameters would take locks that nobody asked for, and helps little else than this benchmark.

**A coordinator's host that is twice as slow as the others sets the merged p99**, and most sets of machines had one. In one run the eight had 27/74 to 77/180.

**The number of client connections matters for remote interactive clients.** The generator uses its connections in turn. A connection that then idles for 40 ms sends a bare acknowledgement, which
added 11,000 packets a second to a coordinator's 27,000. With 600 connections per client it added 4,000.

## A wasted run

The first run with 256 groups offered far more than the cluster could take, in an open loop. The generator counts a transaction in the second for which it was *scheduled*, so under a growing backlog its
rate is not the throughput. Use a closed loop for a peak.

## The series against 0.1.0 and the model

Release build of 8113f9a, three alternating rounds of 15 s; [the performance page](../docs/performance-cluster.md) has the product's figures. The model's
latencies were merged in the same way (`relay=1 loops=3 pace=1 lazy=3 wait_die=0 copies=4`).

| Clients | Model | Product | Ratio of the p99 |
|---|---|---|---|
| Pipelined, remote | 23/47, 24/52, 26/53 | 26/46, 27/62, 30/59 | 1.0, 1.2, 1.1 |
| Interactive, local | 37/83, 32/71, 38/81 | 45/122, 46/139, 52/150 | 1.5, 2.0, 1.9 |

Three runs that were meant as load B lacked `--profile B`. They show only that 33,600 connections cost load A little: 47/137, 48/131 and 54/168.

An idle cluster is not fast: 16 transactions a second had a transfer p50 of 35 ms, and I suspected the relays. Side by side it was 32.8 ms against 30.7 for 0.1.0, from about 40 transfers each, whose
coordinators ranged from 24 to 49. Idle virtual machines wake slowly with either version.

## An unexplained stall, and a suspected amplifier

In the 5-minute run, the clients of one coordinator began to fall behind at second 157, committed almost nothing from 169 to 176, and had caught up by 183. Its manager
sessions expired. Over the life of the machines, its host's interface had dropped 19,371 outgoing packets, against 1 to 3 on the other seven, and it had retransmitted 3,072 SYNs,
against about 15. No primary handed over, and `cluster verify` passed.

What slowed that host first is unknown. But the SYNs are probably the link layer's own: when a host's whole network is congested, all its channels stall together, and
each probes a direct route and several forwarders. That is over 500 TLS handshakes through a saturated tunnel, and any channel that moves sends more packets afterwards.
**So the route search may turn a slow host into a stopped one.** It [has a limit now](link-layer.md#limiting-the-route-search).

## The second series

Release build of 3c92bb3, three alternating rounds of 20 s. Since the first series came [smoothed pacing and shared memory](link-layer.md), [restricted snapshots](restricted-snapshots.md),
[conditional commits](conditional-commits.md) and [the removal of `RequestPacer`](fast-paths.md). Each entry has its gain by itself. The model has no conditional commits.

| Clients | Model | Product | Ratio of the p99 |
|---|---|---|---|
| Pipelined, remote | 21/39, 22/41, 19/35 | 22/57, 23/53, 19/37 | 1.5, 1.3, 1.1 |
| Interactive, local | 34/69, 36/75, 30/62 | 40/113, 36/89, 38/119 | 1.6, 1.2, 1.9 |
| Interactive, remote (the model ran once) | 57/159 | 75/266, 72/203, 65/211 | 1.7, 1.3, 1.3 |

The medians are now close to the model's. The interactive p99 is not: in the third round five coordinators had 76 to 80 ms, and one had 195. Two things are left to try. A conflicting
transfer's retry could overlap its wait, its first statement and its snapshot. And the product suffers more than the model on a slow host, because it needs twice the CPU there.

The five-minute run had 21/49.7 and no stall.
