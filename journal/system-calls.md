# Fewer system calls and wake-ups

## Problem

In a profile of the wallet, the kernel had 56%, `sendto` 22% and `epoll_wait` 9%, and no function of ours 1%.

## Method

A virtual machine with 32 otherwise idle cores, 4 groups, 2 coordinators, TLS, a million accounts, and the data verified. Temporary switches changed at random each second
of one run. The host withheld up to 0.3 cores, and single seconds differ by 10%, so effects under 4% do not show. Figures are medians of seconds, and CPU is that of all servers.
The closed loop has 1,000 interactive clients.

## Shared memory for the links within a host: kept

Three fresh clusters of each kind in alternation, 2 s each:

| | Unix-domain sockets | Shared memory |
|---|---|---|
| Closed loop, thousand tps and their range | 77 (74 to 82) | 87 (71 to 90) |
| Its us per transaction | 232 | 206 |
| 50,000/s, us per transaction | 352 | 330 |
| One client, tps | 655 | 653 |
| 64 groups, 8 coordinators, 2,048 clients, 5 s: thousand tps of 719fe5d0 and 22ada160 | 30, 32, 36 | 34, 38, 41 |

It differs from f3ce196b in these points, which were found by reasoning and not measured by themselves:

- The acceptor creates the memory. Descriptors in the backlog of a paused node would count against one limit for all processes of the user.
- The sender counts its wake-up bytes. Counting events lets the socket fill on a loop with thousands of ready clients, after which no wake-up arrives.
- A ring without input for 256 turns is no longer polled, and an empty one restarts at its first page. 60 groups with 16 coordinator loops had 1,250 links in 12 MiB after a load.

## The other options, each by itself

| | Closed loop, 14 s: thousand tps | Its us per transaction | 60,000/s, 9 s: us per transaction | Verdict |
|---|---|---|---|---|
| No change | 84 (77 to 89) | 214 | 292 | |
| No `RequestPacer` | 88 (72 to 93) | 208 | 289 | Deleted |
| One io_uring submission for a turn's sends | 86 (61 to 97) | 207 | 288 | Under 5% |
| One more for its reads | 87 (70 to 99) | 206 | 289 | Under 5% |
| Busy members' turns at least 250 us apart | 89 (80 to 99) | 202 | 278 | Costs latency |
| Busy coordinators' turns at least 500 us apart | 81 (62 to 88) | 214 | 268 | Costs the peak |

- **`RequestPacer`** also gained nothing with 16 or 128 clients, under Zipf 0.99, or with pipelined clients.
- **io_uring** seemed to gain 12% in a first series of 4 s, whose control was slow. `do_syscall_64` itself is 1% of a coordinator, and batching saves little more than that.
- **Spacing the members' turns** saves 5%, but 16 clients fell from 4,282 to 3,913 tps, 128 from 25,501 to 22,547, and 64 under Zipf 0.99 from 2,925 to 2,517.
- **Spinning** for 40 us before a member sleeps raised the members from 147 to 174 us at 50,000/s, and gave one client nothing.

A series on 64 groups with the switches ran into its timeout without output, and the cause was not found. So these options are unmeasured at that size.
The last three were prototypes of a few lines without error handling, and are not in the history.

## What bounds a coordinator now

Of its 123 us per transaction, system calls take 46%: `tcp_sendmsg` 31%, reads 5%, wake-ups of members 5%, and `epoll_wait` 3%. Each TCP send is a reply that a client
waits for. 19 of its 31 points are the client's receive path, which loopback charges to the sender.

## Pacing trunks by the smoothed round trip

Ported from f3ce196b, where it shortened the transfer p50 on separate machines by 4 to 9% under congestion, and may have cost 4% without. It was not measured again.
Here a pong still leaves at once, because an overdue one marks a relay as paused. So a busy trunk pings once in 32 writes, and a path under 0.3 ms stays unpaced.
