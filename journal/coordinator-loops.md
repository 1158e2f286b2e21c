# One proxy and one set of links per event loop

## Problem

A coordinator needs several cores. The starting design gives it one proxy and one mirror, shared by
all its loops, and leaves open whether each loop has its own links.

The first version let the loops share nothing, by reasoning alone: a wake-up costs 30 to 40 us of CPU on
these virtual machines, and the simulator cannot run concurrent protocol code. Then, on separate machines
with 64 groups, 2 loops beat 8 by 31% ([scale-out](scale-out.md)): 512 links per coordinator put too
few messages into each packet. So two ways of sharing were built.

## Designs

| Design | Added, removed | What is shared |
|---|---|---|
| **Per loop** | | Nothing |
| **One transaction loop** | 1392a38, bcd4478 | The first loop runs every transaction: one manager session, one mirror, one link per group. The others run sessions, and call it through a remote `TransactionService` |
| **Multiplexed** | f18b57c, 2589908 | One connection per group, which belongs to loop `group % loop_count` and carries a channel for each loop. Proxies, mirrors and delta streams stay per loop |

In both, a turn's messages for another loop cost one lock and at most one wake-up.

All figures are from `benchmarks/compare_versions.py`: load A in a closed loop with interactive clients, a report
every second, data in `/dev/shm`, links over TCP, three alternating runs of 3 or 4 s. Every verdict was `pass`. CPU time and
packets are per transaction. Packets are the coordinators' TCP segments in both directions, without those to clients.

## One transaction loop

An otherwise idle 32-core virtual machine, 2 coordinators, a million accounts. The loop count includes the transaction loop.

```sh
benchmarks/compare_versions.py --cluster "--groups 4 --coordinators 2 --event-loops 6" --duration 3 \
  --load "--connections 1024 --threads 6 --report-interval 1" PER_LOOP SHARED
```

| Groups, loops, connections | Design | tps | Server us | Transfer p50, ms | p99, ms | Packets: data nodes + manager | Bytes to and from data nodes |
|---|---|---|---|---|---|---|---|
| 4, 6, 256 | Per loop | 70,233, 68,771, 69,800 | 248, 251, 249 | 5.7, 5.8, 5.7 | 17, 15, 18 | 4.9 + 2.6 | 227 |
| | Shared | 66,729, 59,734, 60,717 | 239, 254, 249 | 5.9, 6.6, 6.5 | 16, 17, 15 | 1.6 + 0.6 | 175 |
| 4, 6, 1,024 | Per loop | 116,359, 114,497, 116,613 | 161, 161, 160 | 13.6, 13.7, 13.6 | 49, 47, 49 | 2.5 + 1.3 | 237 |
| | Shared | 125,582, 118,345, 122,886 | 145, 151, 147 | 12.4, 12.3, 12.5 | 44, 51, 44 | 0.7 + 0.3 | 178 |
| 64, 6, 2,048 | Per loop | 53,280, 54,978, 52,222 | 451, 435, 463 | 58, 57, 60 | 160, 154, 164 | 6.0 + 0.3 | 1,232 |
| | Shared | 35,175, 35,334, 35,639 | 530, 522, 523 | 89, 88, 88 | 195, 186, 197 | 3.2 + 0.1 | 317 |
| 64, 3, 2,048 | Per loop | 35,642, 35,538, 35,394 | 511, 512, 526 | 91, 91, 92 | 186, 188, 188 | 4.0 + 0.1 | 628 |
| | Shared | 35,943, 35,081, 36,334 | 506, 510, 506 | 89, 91, 89 | 190, 193, 188 | 3.3 + 0.1 | 319 |
| 4, 6, 1 | Per loop | 1,041, 1,059, 1,116 | 1,092, 1,089, 1,024 | 1.6, 1.6, 1.5 | 4.1, 2.5, 2.2 | 8.0 + 5.4 | 184 |
| | Shared | 915, 821, 924 | 1,205, 1,358, 1,208 | 1.8, 2.0, 1.7 | 2.4, 2.7, 2.3 | 7.9 + 5.3 | 186 |

The one client's point read takes 0.24 to 0.26 ms per loop, and 0.38 to 0.42 ms shared.

Sharing wins by 6% on 4 saturated groups, loses 13% when clients are the bound, and loses a third on 64 groups. There its
throughput is the same with 2 session loops as with 5, so the transaction loop is the bound, at 17,600 a second: it alone makes
every system call for 64 links.

**When packets are the bound.** On 11 reserved cores of a shared machine, all packets went through one forwarding thread with a delay of 1 ms each way
(`delayed_loopback` as of a3bb263), like the tunnel of the separate machines. 64 groups, 1 coordinator, 1,024 connections:

| Design | tps | Packets: data nodes + manager |
|---|---|---|
| Per loop, 8 loops | 2,867, 2,811, 2,085 | 9.3 + 0.6 |
| Shared, 8 loops | 2,729, 3,842, 3,368 | 6.3 + 0.1 |
| Per loop, 2 loops | 3,185, 3,516, 3,742 | 6.1 + 0.2 |

That reproduces the observation, and sharing does help here, but no more than `event_loop_count = 2`.

## Multiplexed

This spreads the system calls over all loops. 11 reserved cores of a shared machine, 1 coordinator with 4 loops; the change of f18b57c applied
to 67d829a, against 67d829a. It was not run on 32 cores.

| Groups, connections | Design | tps | Server us | Transfer p50, ms | Packets: data nodes + manager |
|---|---|---|---|---|---|
| 4, 256 | Per loop | 22,449*, 23,326, 21,119 | 267*, 278, 340 | 18*, 17, 19 | 2.3 + 0.9 |
| | Multiplexed | 23,885*, 18,944, 18,009 | 273*, 303, 348 | 17*, 22, 24 | 1.0 + 1.1 |
| 64, 512 | Per loop | 9,618, 9,051, 9,200 | 914, 954, 935 | 85, 90, 87 | 6.1 + 0.4 |
| | Multiplexed | 9,592, 9,289, 9,597 | 810, 851, 842 | 89, 90, 88 | 4.0 + 0.5 |
| 4, 1 | Per loop | 357*, 426, 582 | 3,104*, 2,732, 2,126 | 4.2*, 3.7, 2.8 | 7.9 + 5.5 |
| | Multiplexed | 474*, 522, 291 | 2,387*, 2,241, 3,526 | 3.5*, 3.3, 5.4 | 7.2 + 5.2 |

The starred round ran over Unix-domain sockets by mistake. The one client's figures are noise.

On 64 groups it saves a third of the packets and 10% of the CPU time, nearly all of it on the data nodes, at the same throughput. On 4 groups over TCP it
loses 15 to 19% of the throughput: each message waits for the end of a second loop's turn, in both directions.

## Decision

Loops still share nothing. Neither design wins overall, and each adds 300 to 450 lines of concurrent code that the simulator cannot run.
Where packets are scarce, fewer loops per coordinator and more coordinators give the same batching with a setting. Multiplexing is the
one to return to if the data nodes' CPU time becomes the bound at 64 groups or more.

**Wrong guess: sharing gives N times the messages per packet.** On 4 groups it comes close. On 64, one link in place of six only halved the packets,
because a loop batches only what arrives within one turn, and for most groups that is one message or none.

**Wrong guess: the repeated delta streams matter.** They make four times the bytes on 64 groups, but that is 1.2 KB per transaction,
and with 3 loops, where the throughput is equal, the server's CPU time is within 2%.
