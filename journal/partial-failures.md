# Failures that leave a node half working

A model-run study of 85d957d2 found two faults that broke P5, and a rolling restart that could stop a group. In each, a node kept passing the test that decided whether it was alive.
All times are from one busy machine, with hosts as network namespaces, or from the simulator.

## A host that drops large packets

A large message stalls a coordinator's connection, and no new one opens, because the handshake contains a full segment. The replication connections carry small appends and stay open, so
there is no election. The handover rules need most coordinators, and one on the faulty host still reaches the primary. The study saw the whole 30 s outage in 7 of 32 attempts with three coordinators.
With two, the votes tie, and it showed in both cases of the new script at the first attempt.

| Option | Result |
|---|---|
| Count the votes by loop, without the primary's host, and with expired sessions | Not built. An expired session cannot report, the reports use the faulty path, and each change of the majority risks a handover for one cut-off coordinator |
| Pad Raft's heartbeats | Not built. Raft does not know the segment size, a channel's window can be below a jumbo frame, and it needs a new message |
| Pad every connection | Not built. A coordinator host of a large cluster has a thousand, and an MTU can be 60,000 |
| Pad once a handshake has failed | Not built. It adds traffic just when the network is congested, and another thread may own the replication connection |
| **Pad once a second the connections that can carry replication** | 2.1 to 2.4 s without a commit (manager, input over 900 bytes dropped) and 2.4 s (data, MTU 9,000, output over 8,990). 85d957d2: 13 to 14 s of the 14 s observed |

The fault is now the same as a silent host, for any threshold. The padding consists of heartbeat frames, so 0.5.0 accepts it, and no cluster version is needed.
It costs one segment a second in each direction, for each trunk between hosts that share a group.
The first version padded only trunks between two relays or two members of a group. It missed those between a relay and a node that is alone on its host, where the study's script still took 4 to 7 s, and the whole 30 s in 1 of 16 attempts. Now its 32 attempts take 2.1 to 2.7 s.

**The cost in availability:** if all hosts drop large packets, an idle cluster now stops within seconds, where it used to stop at its first large message.
For that case the kernel has a remedy. Three hosts dropped all packets over 1,400 bytes for 25 s, under inserts of 2,000 rows, on 85d957d2, one run each:

| `tcp_mtu_probing` | Commits in the fault |
|---|--:|
| 0 | 0 |
| 1, which the study recommended | 0 |
| 2 | 704, without a gap of 1 s |

Mode 1 waits for `tcp_retries1`, about 3 s, and a silent link closes after 2 to 2.5 s. Mode 2 changes every connection of the host, and its effect on throughput was not measured. So the package ships it as an example.

## A coordinator that runs only between pauses

It keeps its session, because no pause reaches 2 s. Each of its transactions holds a hot row for one pause per round trip.

| Option | Result |
|---|---|
| The manager measures the gaps between batches | Not built. An idle proxy sends one in 200 ms, so pauses of 90 ms do not show |
| The lateness of the proxy's tick | Not built. A timer of 200 ms that restarts between pauses of period 100 ms is never late. `StallMonitor` uses random intervals |
| Queue a slow coordinator's requests last | Not built. A long transaction that has the row still keeps it |
| The manager aborts only the holder, as CockroachDB's push | Not built. The next slow waiter takes the row, a reservation has no ID to abort, and the coordinator learns of lost advisory locks only through an expiry |
| Expire every slow coordinator | Not built. It would abort transactions that harm nobody |
| **Close its links and expire its sessions when it blocks a faster coordinator** | On real processes with pauses of 1.2 s, the script passes; 85d957d2 committed nothing in all 15.7 s |

The longest time without a commit of the healthy coordinator, simulated, with 48 clients on the slow one and transactions of 32 statements. Cluster version 5 has the old behavior, and the fault lasts 16 s.

| Pause, run | Version 5 | Version 6 |
|---|--:|--:|
| 60 ms, 0.2 ms | 5.4 s | 4.2 s |
| 90 ms, 10 ms | 4.9 s | 5.4 s |
| 200 ms, 0.2 ms | 15.2 s | 2.8 s |
| 500 ms, 1 ms | 15.1 s | 3.3 s |
| 1.2 s, 1 ms | 16.9 s | 2.5 s |
| 1.2 s, 0.6 s | 4.2 s | 4.2 s |
| 1.85 s, 0.2 ms | 13.0 s | 3.0 s |
| 2.5 s, 1 ms | 3.0 s | 3.0 s |

That is the worse of two seeds. Over 14 seeds, the worst was 8.1 s, with pauses of 90 ms.
The first version of this test had two statements per transaction, and stayed below 10 s without the fix in all but one case: the oldest waiter is served first. The simulator also closed a throttled
node's links, because it sampled whether the peer was paused at each heartbeat check.

The thresholds are chosen against needless aborts. Pauses below 40 ms do not count, so a host with ten runnable threads per core is not slow. The judgement is relative, so a CPU quota on all coordinators
aborts nothing, and `/ready` never fails on more than half of them for this reason.

The first version aborted every slow holder after 0.5 s. A CPU-bound coordinator that shared its core with 16 busy loops then lost a transaction, even when all nodes shared that core: the idle coordinator
is scheduled at once, and so has no stalls. With 4 and 8 busy loops nothing was aborted. Now stalls below 150 ms abort only after a wait of 4 s.
Timing each wait by itself then failed: with pauses of 90 ms and 70 slow clients, the healthy client got 40001 after each second of waiting, and committed nothing for 12.4 s in one of 14 seeds.
So the data primary times how long the slow coordinator has been blocking anybody, with gaps of up to 1 s.

What remains:

- With pauses below 40 ms, or below 70% of the time, a coordinator delays others like a distant client. Enough such clients in one row's queue, or long enough transactions, still exceed 10 s.
- A session-level advisory lock on a slow coordinator is lost as soon as another coordinator waits for it.
- The other transactions of a slow coordinator are aborted too, as often as it blocks a row again.

## Readiness

A standby was ready once it had recovered, even without a primary. Each member's `/status` now has its view of the group, and a primary's names the standbys that answer and lag by less than 3 s.

A flag in the append would have let the primary decide the standby's `/ready` directly, but only after `raise-version`, and a rolling upgrade is when it matters. So the standby compares its log
with the commit index of the appends, and the commands use both views. Either end of the new release is enough to detect a cut between them.

`StandbyLag` could not serve: it saturates at 100 ms, which a busy host exceeds. `wait --all` also needs the link between the two standbys, because they must elect a primary and a restarted member needs both peers.
`cluster stop` waits up to 15 s before it refuses, so that a script that restarts members without `wait --all` usually still works. A group that has no quorum anyway can be stopped.
The check is not atomic: two commands on different hosts can both pass it.
