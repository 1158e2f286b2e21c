# What else grows with the cluster

The target is 900 groups on as many small hosts, with 60 coordinators. There a connection between two hosts carries about 10 requests a second, so no packet is shared, and whatever a link sends
for itself counts. [Deltas](restricted-snapshots.md) have their own entry, which describes `scale_benchmark`. Nothing here ran on separate machines.

## Heartbeats and acknowledgements

Each end of each link sent a heartbeat twice a second, and each channel acknowledged its input within 0.1 s. Since 17a7052 only an end that waits for its peer pings or asks for an acknowledgement,
and the idle links of a loop share 32 pings a second.

| Groups | Packets per transaction, coordinator to data and back: before | After | An idle coordinator's packets per second to the data hosts, before |
|--:|---|---|--:|
| 16 | 1.87, 1.18 | 1.84, 1.18 | 64 |
| 64 | 2.11, 1.33 | 2.06, 1.27 | 256 |
| 256 | 2.35, 1.60 | 2.17, 1.31 | 1,024 |
| 900 | 2.62, 1.99 | 2.23, 1.36 | 3,600; after: 78 |

Replication takes 3.1 to 3.2 packets at every size. A heartbeat per pair of hosts would still cost a coordinator 1,800 packets a second, and could not show a paused node. No pings at all on idle links would
leave a dead group looking ready. The cost is that a coordinator with 900 groups notices an idle, silent primary after up to 30 s, unless it uses it.

That also lengthened the simulated outage of two zones that are cut apart, from 0.58 to 1.01 s, because a link found its route broken only when it was next used. Loops with up to 100 channels
therefore still check every message's arrival. Larger clusters keep the longer outage.

**A route that failed under a reply.** A connector noticed a dead route only through unacknowledged output. One that only waited for a reply had to send the link's ping first. So a paused relay cost 1.1 to 1.4 s instead of 0.6
in 7 of 100 seeds of `OutageTest.LosingARelayCostsLessThanAFailover`, whose limit is 0.8 s. An ASan build of 75557ca hit it with a default seed.
Counting a waiting channel without input as stalled, and repeating the request for an acknowledgement at each tick, kept all 100 seeds under 0.63 s. In loops with up to 100 channels this adds an exchange
every 0.2 to 0.3 s to each silent link that waits, including those of replication and the manager. That cost has not been measured.

## Route probes

256 groups and 18 coordinators ran as real processes on 277 loopback addresses of one busy machine. Just after the start, the data nodes had 151,000 open descriptors, against 24,000 later. A channel that waits 0.1 s probes
three random forwarders. In a small cluster those have a connection to the destination already; in a large one each opens a new one, with TLS, to a host that is probably slow. Since 72b4a04 the random forwarders
of a large cluster are coordinators' hosts, and channels that connect together wait longer. One run each: 35,000 descriptors, 6,800 changes of route for 30,500, and a start in 6.5 s for 13.8 s. The machine's load was
not the same in the two.

That change had a fault, which showed when the simulated outages ran with the large cluster's rules forced on: a group that is cut off from all coordinators had no forwarder left. One of the three
is now among eight other hosts that are fixed for the destination. 1,500 seeds of random faults passed under those rules.

Then `cluster status` took 0.2 s, and in an earlier run `verify` 1.7 s and `rebalance` 1.1 s. An idle data node had 7 MiB, and a coordinator 20 MiB.

**An open fault.** Before the change above, `test_the_promises_hold_under_faults[networks-and-disks]` failed once in three runs, at a load average of 126 on 32 cores. `cut_routes_to_managers` also cuts the coordinators' direct routes to the managers.
One loop found no forwarder for 1.8 s, the manager expired its session after 0.7 s, and two writes got `40001`. No result was wrong. The 0.7 s leave time for only one search, which starts after 0.5 s.
Why that search failed is not established: besides the load, its three random forwarders are consecutive hosts, which this fault can all cut off.

## The manager

It is the only node whose work must grow. `manager_benchmark`, without TLS, gave its loop 0.4 to 0.5 us per transaction with 8 proxies, 0.8 to 1.7 with 120, and 1.5 to 2.0 with 240; the clients were the bound.

**Wrong guess: the deltas cause that.** Each loop gets all of them, 1.4 to 1.7 bytes per transaction, which is about 70 MB/s for 120 loops at 400,000 a second. But copying took 6% of the profile, and sending packets 43%.
So one feed per coordinator process was not built, and the manager uses its relay thread above 16 coordinators (388509a). With 40 coordinators, its loop's CPU time relative to the standbys' fell from 1.10, 1.14 and 0.95
to 0.69, 0.73 and 0.70. The relay thread took more than the loop had saved, since it wakes for each packet; latency was too noisy to compare.

What remains on the manager's host is one paced connection per coordinator, and 4 heartbeats a second per group. In the simulator that is 96,000 and 3,200 packets a second. A real network lengthens the round trip first,
and pacing then lowers the first figure. **This is the expected bound at 1,000 machines.** The next steps would be fewer heartbeats from groups with nothing to report, and coordinators that relay for each other.

## Smaller costs

| Grew with the size | Now |
|---|---|
| A pinned snapshot was encoded for each group, and sent again every 0.25 s | Encoded once; a primary keeps the last 16 |
| Each heartbeat made the manager go through all sessions twice | Once per tick |
| `cluster status` gave all nodes one timeout of 1.5 s | 384 at a time, each with its own |
| The views of locks and prepares asked one group after another | All at once |
| Each link carries each fragment once, which probably explains 110 more bytes per transaction in the first seconds at 900 groups | Unchanged |
| The row counts by group are queried one after another | Unchanged |
| 4,096 buckets give some of 900 groups 10% more rows than the mean, and of 1,000 groups 22% | Unchanged: the map is part of the stored format. The operations guide recommends a power of two |

## 900 simulated groups

`--groups 900` carried 404,000 transactions a second, with CPU time and bandwidth free, and its totals were right. At 54,000 a second, `--cut-power` took the manager's primary and 90 data hosts at once.
No transaction failed, the transfer p99 was 0.8 and 1.0 s in the next two seconds, and 38 ms in the third. The runs take 8 to 11 minutes and 6 GB.
