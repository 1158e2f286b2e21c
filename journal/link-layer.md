# Shared, movable links between hosts

## Problem

Two problems had one cause: each event loop had its own TCP connection to each node, and a link was that connection.

- **A partial partition stopped writes for as long as it lasted.** With the path between two of three zones cut, a coordinator
  made no write to a primary in the other zone in 40 s, although every group had its majority.
- **The packet rate set the latency.** 8 coordinators with 8 loops and 64 groups make 4,096 connections, so nearly every message was a
  packet. A model that sends only the messages was as slow as the product, and four times faster with one paced connection per pair of hosts.

## Decisions

**A link outlives its route.** The first design closed every link whose relay or path changed, since a silent change could drop a rollback and deliver
the prepare behind it. Working through it showed three costs. A relay's crash would depose all primaries of its host and abort their transactions. So would every
return from a fallback, including the one after each start, because nodes start in any order. And a bulk transfer could not leave the shared connection
in the middle of a transaction. Per-link flow control needs acknowledgements anyway, so keeping the unacknowledged bytes and
resending them by offset is 50 lines more. It removes all three costs, and the peer still receives a prefix.

**A channel is a byte stream, not a link.** The existing framing, handshake, heartbeats and limits run over it unchanged, end to end.

**The relay is a thread in every node, not a process.** A process would need a port, an entry in each existing configuration file, a service unit and its
own failover. With links that move, the death of the hosting node costs the others one round trip, and the host's second node is a ready standby.
Connections to the relay use the node's port, and are told apart by their first byte.

**Replication is not forwarded.** A primary that reaches its standbys only through a coordinator should be deposed, and Raft needs no help while
a majority is connected.

**A refusal closes a link at once, without trying the third hosts.** Otherwise each crash would be noticed several round trips later. A firewall can
also refuse, so one new link per peer and half second does try them.

## Outages

`simulation_test --gtest_filter='Outage*'`: the longest time without a write, with 0.4 ms round trips and a write every 20 ms.

| Fault | Links are connections | Links are channels |
|---|--:|--:|
| Two zones cut apart; a primary or a whole group cut off from one coordinator | No recovery | 0.59 s |
| A group cut off from the manager primary, and its primary killed | No recovery | 0.16 s |
| A data primary cut off from all coordinators | 2.5 s | 0.59 s |
| The node with a host's relay killed, paused | | 0.03 s, 0.70 s |
| A data primary killed | 0.05 s | 0.06 s |
| A data primary, a manager primary cannot receive | 2.0 s, 2.5 s | 2.7 s, 3.0 s |

The last row is the one cost that these runs show.

## Pacing by the smoothed round trip

The interval was half of the *shortest* round trip, for fear that pacing would lengthen the samples that set it. But a ping is stamped when it leaves, and a pong now
names its own delay, so the samples exclude pacing. The smoothed round trip then gives negative feedback: a congested host sends fewer packets. Reference layout, transfer p50 and
the median of the seconds' p99 in ms, with the rule alternating every 2 or 3 s within one run:

| Load | Half of the shortest | 0.4 of the smoothed | 0.7 of the smoothed |
|---|---|---|---|
| Interactive, local, 60,000/s | 50.3, 123 | 47.6, 116 | |
| Interactive, remote, 60,000/s | 109.6, 475 | 99.5, 430 | 99.8, 414 |
| Pipelined, 150,000/s | 36.5, 74 | 35.2, 68 | |

On other machines, factors of 0.15, 0.27 and 0.4 gave an interactive p50 of 52.6, 51.9 and 51.7, and a pipelined one of 25.2, 25.3 and 26.2. So the rule gains 4 to 9% where a host is congested, and
may cost 4% where none is.

## Limiting the route search

A coordinator once [stopped for 20 s](main-job.md#an-unexplained-stall-and-a-suspected-amplifier) with 3,000 retransmitted SYNs. All channels of a congested host stall together, and each probed a
direct route and five forwarders, most of which needed a TLS handshake. Now forwarded routes run over the trunks that the three hosts already share, and only one channel per loop and tick
may probe a route that needs a connection.

The first version probed shared and unshared forwarders together. The unshared one has fewer hops, answered first, and kept the channel. It now starts one search later.

On the reference layout at 60,000/s, 700 ms of delay on one coordinator for 3 s expired its sessions. The other clients' p99 stayed under 101 ms, and the merged p99 was at its usual level within a second
of the end. The old code was not run under this fault, and the original stall was never reproduced, so this does not prove its cause.

## Shared memory against local sockets

A message crosses two local hops in each direction. Under load they took 0.2 to 0.3 ms each, and the relay was busy for 60% of the time, mostly in the kernel. With two rings in shared memory, the socket
only wakes a sleeping peer. Interactive local clients at 60,000/s, fresh clusters in alternation, 8 s each:

| | Transfer p50 / p99, ms | Mean local hop on coordinators, on data hosts, ms |
|---|---|---|
| Sockets (to 57b1300's parent) | 48/139, 48/127, 45/148, 48/133 | 0.25 to 0.27, 0.23 to 0.24 |
| **Shared memory** (57b1300) | 43/121, 42/115, 48/117, 42/112 | 0.20 to 0.23, 0.20 to 0.21 |

I expected no visible gain, because the relay's CPU time falls by only 5%. The p99 gains more than that because it follows the slowest host, whose relay is near saturation.

With rings the relay could also poll, so that nobody has to wake it. Within one run, waking gave a p50 of 45.1, polling every 0.2 and 0.4 ms gave 47.5 and 48.7, and spinning gave 52.1.
