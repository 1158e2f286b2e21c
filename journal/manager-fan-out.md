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
[The manual](measurements-scale.md) has the figures. They took about 460 core-hours, of which 150 were idle by accident, so the run with faults and the check of the 256 groups' stored data were left out.

| Target | Result |
|---|---|
| 80% per core at 256 groups | Missed: 55%, against 43%. But the rate at 256 groups is unchanged, and that at 64 fell from 355,000 to 294,000/s |
| The manager's headroom is 2 times | Not shown: 1.7 times, with its loop 70% busy |
| 400,000/s through both faults | Not run. 333,000/s was the highest sustained open loop |

**Wrong guess: the manager was the only bound.** At 606,000/s its loop fell from 92 to 96% to 72%, its traffic from 167 to 116 MB/s, and the mean commit from 110 to 61 ms. Its three relay threads used 0.6 cores together.
The transfer p50 fell from 150 to 104 ms. The tail took that gain back:

- The transfer p99 rose from between 0.4 and 0.6 s to 1.8 s, and was at least 1.5 s on every coordinator. A report took 5 s instead of 0.5 to 0.8 s. That suggests a few slow groups.
- Two closed loops had 3,120 and 6,212 reconnects, with a response timeout of 10 s. The second fell from 650,000 to 152,000/s within five seconds. One data machine handled 4,800 deadlock probes a second, against at most 130 in the first run.
  The manager's machine lost 1.7 cores to other tenants in that run, and its primary changed at some time without a fault.
- The median machine lost more CPU than in the first run: 0.48 cores against 0.27 for a coordinator, and 0.45 against 0.28 for a machine with only standbys.

The two builds did not run on the same machines, and the logs were not fetched. So a regression is not ruled out, also from these changes. Next: alternate 904e18fb and this build on one cluster, and keep the logs.

While 115,000 clients were logging in, three times each: `CREATE TABLE` took 38 to 65 ms, `ADD COLUMN` 0.4 to 0.8 s, `CREATE INDEX` 1.2 to 1.7 s and `DROP TABLE` 0.3 to 0.5 s, all on an empty table. `snapshard_lock_waits` took 0.5 to 0.7 s.
