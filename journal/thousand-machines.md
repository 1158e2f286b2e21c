# The first run on hundreds of machines

## Questions

The simulator has free CPU time and bandwidth, and one machine has neither the cores nor a network. So these need separate machines:

1. What is the throughput per core at 256 groups against 64, with one node per small machine?
2. What is the highest verified rate on the largest such cluster? The target is 400,000/s.
3. Does that rate survive a manager failover, and the loss of a tenth of the machines?
4. How much headroom does the manager have, and what breaks first?

256 groups of three are the largest power of two within 1,000 machines, so one cluster of that size answers all four, together with one of 64 groups.

**868 machines were refused: at most 500 were available.** So the large cluster has 484, with two data nodes on each machine of two cores.

## Machines and builds

A smoke test on 11 machines, 220 machines for 11 minutes and 484 for 19 took 425 core-hours, a third of it for starting.
The 124 machines were a part of the 484. The sizes ran one after another, and not alternately. Neither build was a commit: both were the tree of that hour with the changes of the next section,
and the second also had the fix for the collapse. Their optimization profile was outdated.

| Machines | Loops per coordinator | Offered /s | Committed /s | Transfer p50, ms | p99, ms |
|--:|--:|---|---|---|---|
| 220 | 2 | 57,500 | 57,531 | 38 | 211 |
| 220 | 2 | 100,000 | 99,949 | 60 | 877 |
| 220 | 2 | Closed loop | 169,620; 172,595 | 98; 92 | 1,638; 1,982 |
| 124 | 2 | 100,000 | 100,226 | 30 | 91 |
| 124 | 2 | Closed loop | 338,598; 372,223 | 65; 55 | 172; 270 |
| 484 | 2 | 400,000 | 397,699, with 0.6% unsent; 399,448 | 51; 48 | 3,211; 373 |
| 484 | 2 | 700,000 | 653,119: not sustained | 565 | 4,096 |
| 484 | 2 | Closed loop | 610,452; 604,095 | 147; 154 | 565; 369 |
| 484 | 1 | 400,000 | 397,196, with 0.5% unsent | 62 | 2,163 |
| 484 | 1 | Closed loop | 737,258; 720,521 | 122; 126 | 324; 311 |

| Target | Result |
|---|---|
| 80% per core at 256 groups | Missed: 43%, or 51% with one loop per coordinator |
| 400,000/s, verified, through both faults | Narrowly missed: 395,318 of 395,833/s offered, with 0.2% unsent. Without faults, one of three runs sustained 400,000/s |
| The manager's headroom is 2 times | Missed: 1.5 to 1.8 |

## Changes before the run

Simulated with `scale_benchmark --groups 128 --groups-per-coordinator 3 --connections 1500 --rate-per-group 500`. None was compared on real machines.

| Change | Figure | Before | After |
|---|---|--:|--:|
| A coordinator sends to the manager once per 80 us times the number of coordinator hosts | The manager's packets a second from coordinators, and to them | 68,000, 63,000 | 28,000, 37,000 |
| | Transfer p50, ms | 23 | 25 |
| Acknowledgements wait 0.2 s longer, and a sparse trunk pings less often | Packets per transaction to data hosts, and back | 2.71, 2.91 | 2.40, 2.55 |

Searches also use [a few fixed forwarders](../src/routing/README.md#large-clusters). Before, a crash made each channel probe every host, and each random forwarder opened a connection to the slow host.
Pacing the manager's trunks instead was rejected without a measurement: the proxy's eight outstanding batches would fill while they wait in the trunk.

## What broke

**1. A new primary was sent the whole in-flight list for each queued request.** On 220 machines at 100,000/s, a starved primary handed over just after the manager's failover. Its successors' traffic rose from
1 to about 35 MB/s, and their memory to 367 MiB. Nearly all clients queued on that group and timed out; the cluster fell to between 2,000 and 50,000/s and did not recover in 30 s. The data was right.

A snapshot from before a primary's registration was not covered, and the list had 24,000 IDs. That cause is inferred from the code and those figures, because the run did not sample `data_snapshot_misses_total`.
A new primary now records the commits above the logged horizon as its own writers, and so covers those snapshots. On 484 machines, the surviving nodes had no snapshot miss through about 280 handovers and both faults.
Those machines had more headroom, and the first layout was not run again. Sending each version only once would have saved a factor of 2 to 5 by estimate, and would still have grown with the cluster.

**2. The manager's loop saturates at 600,000 to 740,000/s.** With 192 coordinator loops its machine moves 168 MB/s, and with 96 it moves 124 MB/s at a higher rate. The profile is flat: 19% kernel, 11% libc,
6% AES, 8% decoding and encoding commits, 6% the map of write indexes, and at least 3% outcome queries. A standby's loop is already 45% busy, so removing all fan-out would give at most twice the rate.
[The next steps](manager-fan-out.md) were one delta feed per coordinator process, TLS and sockets on other threads, and logging a batch's bytes as they arrived.

**3. One starved coordinator sets the merged p99.** In the first run at 400,000/s, one machine lost 2.5 of its 4 cores, and its mean commit took 329 ms against a median of 31 ms. Its clients are 1% of all, and never move.
The 10 s tail of the failure run looks the same, but the clients' own histograms were not kept.

**4. Primaries hand over without a fault**: 271 times in 7 minutes among 64 groups on saturated single cores. The role itself slows such a machine, but its loop uses only 20% of the core, so it does not count as busy.
Two of four attempts to load 256 groups ended with 40001 from a handover; the loader now repeats the chunk.

**Wrong guess: `cluster status`, loading and verification need work.** The status of 867 nodes took 0.23 s, and 1.5 s with 99 down. Loading 16 million accounts took 3 s.
Verifying took 22 to 31 s, once for all steps with `bench merge --separate-runs`.

## What still grows with the cluster

- The manager's deltas, as above.
- Heartbeats of idle links. With 256 groups, an idle coordinator's machine handles 4,900 packets a second, and a primary's 2,000. f3ce196b pings only while a link waits, and notices a silent idle primary up to 30 s later; it is not ported.
- Each data heartbeat makes the manager go through all sessions, which was about 1% of its profile.
- The views of locks, prepares and row counts ask one group after another. DDL was not timed.
