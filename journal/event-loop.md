# The event loop: Asio, then epoll

## Problem

A transaction of the wallet mix is 3.4 client round trips and several internal messages, against a budget of about 100 us of server
CPU. So the loop should cost nothing beyond one `recv` and one `send` per socket and turn. It must also serve 10,000 connections without
an input buffer for each, and have an end of turn at which batches are closed.

## Option 1: Boost.Asio (added in 160c471, removed in 0de677e)

It was the first choice, as the stock library. Three things did not fit:

- `async_read_some` needs a buffer for as long as it waits. With a shared buffer the loop has to call `async_wait` and then read, and
  Asio's edge-triggered reactor re-arms the socket for each wait. `strace` on the load generator showed 18,088 `epoll_ctl` for 17,878 `recvfrom`.
- The end of a turn could only be a posted handler, which Asio runs after one more `epoll_wait`.
- Restarting a timer queues a cancellation. Timeouts restart with every message, so the timers were already our own tree on one Asio timer.

What remained of Asio was resolving, connecting and the poller.

## Option 2: level-triggered epoll (chosen)

A turn is one `epoll_wait`, and the only other calls are `recv` and `send`. The eventfd and the timerfd are edge-triggered, so they are never
read. The timerfd moves only to an earlier deadline. `epoll_wait`'s own timeout was not used: it has millisecond resolution, which
would distort an open-loop schedule. Pausing a stream's input costs a system call only if input arrives during the pause.

Server CPU, in three alternating runs each. The machine was shared: the load average was 10 for the echo runs, and 90 on 32 cores for the
wallet runs, whose absolute values are therefore high.

| | Asio | epoll |
|---|---|---|
| Echo, 1 connection, us per round trip | 36.8, 40.7, 41.9 | 35.2, 34.2, 35.8 |
| Echo, 64 connections, us per round trip | 7.4, 7.4, 7.3 | 6.4, 6.6, 8.3 |
| Wallet, 2 groups, 2 coordinators, 128 connections, us per transaction | 318, 287, 279 | 303, 256, 244 |

That is about 1 us per busy round trip, with one run the other way, and 5 to 13% on the wallet. The rest of an echo round trip is the kernel's TCP
path. io_uring could batch the `send` calls of a turn; it was not tried.

## Link timeouts count intervals

A deadline on the time of the last input closes every link of a process that was itself paused, because its timer can run before its
sockets are read. A closed replication link starts an election, so one pause would spread. Links instead count expirations of one 500 ms
timer per loop. A pause of any length counts once. The same timer sends all heartbeats, which makes them one wake-up for the sender.

## Idle cost

64 groups and 8 coordinators with 2 loops each (203 processes), on a shared machine:

| | Start | Idle cores | Memory (RSS / PSS) |
|---|---|---|---|
| Asio, on disk, before the SQL layer was linked, load average 11, one run | 1.4 s | 0.58 | 3.5 / 0.76 GiB |
| epoll, on tmpfs, load average 64, three runs | 2.0, 1.8, 1.7 s | 0.32, 0.28, 0.27 | 3.8 / 0.82 GiB |

The rows are not comparable: on a busy machine a wake-up is cheaper, because no core has to leave its idle state. Nearly all of the cost is
8,000 to 10,000 wake-ups per second for heartbeats.

## Vanished clients

Keepalive was meant to release a vanished client's locks after 60 s. A fault test showed that it does not run while output is unacknowledged: the kernel
then retransmits for about 15 minutes. `TCP_USER_TIMEOUT` would also close a live client that reads a large result slowly. A stream with undelivered output now reads
`TCP_INFO` every 15 s, and closes after 45 s without any acknowledgement and three unanswered attempts. The fault test then released the locks after 60.0 s,
and a client that read nothing for 170 s still got its 5 million rows.
