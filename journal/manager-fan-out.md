# The manager with 96 coordinators

## Problem

[On 484 machines](thousand-machines.md) the manager's loop saturated at 605,000/s with 192 coordinator loops, and at 730,000/s with 96. [Eight local proxies](manager-throughput.md) had reached 4 million.
That benchmark had no TLS, relays, write positions, snapshot reads or heartbeats. It now has them all.

## Roofline

Per wallet transaction, with 192 loops. The unit costs are estimates.

| Work | Amount | Floor, ns |
|---|---|--:|
| Receive, decode and apply 0.6 commits; issue, finish and sort one ID | 22 bytes, 5 hash lookups | 100 |
| Log and replicate them | 66 bytes, two thirds encrypted | 80 |
| Send the delta to each loop | 230 bytes at 1.5 ns for copies, AES and the kernel | 350 |
| Packets: 12,500 in and 25,000 out per second, which pacing fixes | 0.3 cores at 8 us | 300 at a million a second |

So one thread stops near 1.2 million at best, and the state machine alone near 5 million. The network's share has to leave the thread, and the deltas have to shrink.

## Changes, each by itself

```sh
manager_benchmark --config D/cluster.toml --proxies 2 --rate 1000000 --clients 57600 --read-only 40 --dependent 1 --in-flight 10000 --duration 4 [--share-deltas]
```

96 coordinators and 256 groups, each node with its own loopback address. An idle machine with 32 cores, the logs in memory, three alternating runs. Each row adds to the one above.
On loopback a sender also runs the receiver's TCP code, so these rates are not those of separate machines.

| Change | Thousand/s | Loop, % | Relay, % | Loop, ns per transaction (median) | All links, MB/s |
|---|---|---|---|--:|---|
| TLS and sockets on the manager's relay thread (251fd22b) | 612, 653, 612 | 67, 74, 69 | 95, 91, 95 | 1,130 | 173, 183, 173 |
| Hash maps for write indexes and deferred commits; no store read for a recent outcome (c1a6d286) | 826, 766, 747 | 71, 71, 67 | 87, 93, 91 | 900 | 228, 212, 207 |
| Batches are logged as they arrived, and decoded in place (83ac14c1) | 802, 800, 782; again 687, 799, 789 | 60 to 64 | 91 to 97 | 810 | 193 to 222 |
| One copy of each delta per process (ea5d2117) | All offered: 1,038, 998, 996 | 66, 65, 65 | 90, 87, 90 | 650 | 179, 173, 172 |

In a closed loop the first row gave 671, 719 and 736 thousand, and the last 1,169, 1,085 and 1,233. The relay was then at 93% and the loop at 76%, so the manager now has three relay threads.
Those were not compared with one. Neither was the relay with none: a link's connector chooses the route, so the managers that were meant as that baseline used their relays too.
In the first row the two threads together need 1.6 cores.

Utilization says little about headroom. At 400,000/s the last row's loop is 50 to 54% busy, because turns and messages cost the same however small the batches are.

The relays and the shared deltas add a thread's wake-up to each reply, so they start only above 32 coordinator hosts. A loop first waited 0.3 s for another one's deltas. On an overloaded machine that made loops reconnect.

Not built:

- **A denser delta.** By estimate, an ID's finishing version has 4 to 6 bits of entropy, against the 9 or 10 that it takes.
- **Write positions summed per batch.** 45 positions on 256 groups hardly ever share one.
- **Coordinators that forward deltas to each other.** Only that would make the manager's output independent of the cluster's size. It adds a hop to every commit, and one slow coordinator would delay others.

## Packets between coordinators and data nodes

At a million a second, a coordinator and a group share 41 transactions a second, so each message is a packet. `scale_benchmark` at that rate per pair, in packets per transaction:

| Change | To data nodes | Back | Transfer p99, ms |
|---|---|---|---|
| A decision waits 20 ms for other output, and a vote 3 ms for its copy notice (87388393, removed in b2401fea) | 2.21 to 1.86 | 2.32 to 2.35 | 65 to 81 |
| A whole transaction's earlier responses leave with its vote | 2.30 to 2.29 | 2.31 to 1.77 | 33 to 33 |

**Wrong guess: the second packet back is the copy notice.** A count by message type showed no notice at all. It was the response to the first of two statements.
The message of b2401fea overstates that loss: its baseline of 52 ms had no relays between the managers, which the simulator charges like a network. Replication now bypasses them.

## On separate machines

Loopback cannot show whether 256 groups now reach 80% of the throughput per core of 64, twice 400,000/s, and 400,000/s through both faults. The layouts are those of the first run.
