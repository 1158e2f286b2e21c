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
