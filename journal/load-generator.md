# The load generator

## Problem

The target is an open-loop rate with a p99 from the scheduled send time, 20,000 transactions in
flight, node failures during the run, and every answer checked. pgbench aborts a client whose
connection breaks and checks no result, so it serves the one-machine comparison only.

## Client library

Debian's `libpq.a` has undefined GSSAPI and LDAP symbols, and the binary must need only glibc, so
`src/pgclient` speaks the protocol itself on the server's event loop and message codecs. It sends
Describe with every Execute although it ignores the answer: libpq does, and leaving it out would make
the server look cheaper than it is under real drivers.

## Cost per transaction: a wrong guess

The guess was that an epoll client in C++ without an expression interpreter would be several times
cheaper than pgbench. For interactive clients it is only 18% to 32% cheaper. User plus system time of
the client in three alternating 4 s runs, with 1 million accounts and no report, on a 32-core virtual
machine that was shared with compilations (load average 6 to 11):

| Server | Client | us per transaction | tps |
|---|---|---|---|
| PostgreSQL 15 without standbys, 128 connections, 4 threads | pgbench `-M prepared` | 98, 89, 93 | 29,994; 37,289; 34,140 |
| | `bench wallet` | 73, 73, 76 | 38,495; 48,050; 44,058 |
| | `bench wallet --pipeline` | 28, 29, 29 | 55,075; 69,639; 43,631 |
| A throwaway one-thread server with constant replies, 900 connections, 1 thread | pgbench | 64, 55, 60 | 13,044; 15,146; 15,050 |
| | `bench wallet` | 46, 37, 47 | 22,527; 25,680; 22,082 |
| | `bench wallet --pipeline` | 17, 16, 17 | 61,097; 64,772; 60,773 |

`perf` against PostgreSQL explains it: 88% of the samples are in the kernel, 70% under `sendto`, and
8% in our binary. On loopback, `sendto` also runs the receiving side of TCP and wakes the server. The
mix needs 3.4 round trips per transaction, each a send on its own socket. Removing all our own code
would gain a tenth, so we stopped there. Pipelining gains 2.5 times because it removes sends.

`strace` showed one `epoll_ctl` per read (18,088 for 17,878 reads), from Asio's `async_wait`. That is a
third of the socket calls by count, but only 3% of the client's time in `perf`.

Capacity: load B at 60,000/s on 30,000 connections in two processes, against eight of the throwaway
servers, gave 59,880 tps with a p99 of 2.3 ms beyond the pause and nothing unsent. The largest process
used 79 MB. With four such servers the same run fell to 50,925 tps with a p99 of 1.3 s: the open loop
shows a shortfall of 15% as a 500-fold p99.

## Verification in bounded memory

An hour at 60,000/s is 65 million transfers. These options were weighed, and only the last was built:

| Option | Drawback |
|---|---|
| Keep every acknowledged ID and look each up | Memory and result files grow with the run |
| Compare `count(*)` before and after | Wrong with other processes; a lost and a wrongly committed write cancel |
| `GROUP BY account_id`, merged with the balances | One group per account in the server; the client must share its sort order for text keys |
| A count and an order-independent checksum per ID range; per-account discrepancies summed into 65,536 hash buckets | Probabilistic, and names the ID range of a lost write but not its ID |

A failed ledger check scans again for one bucket, so it does name an account. IDs that start with a
short run number were rejected, because pgbench's random 63-bit IDs in the same table would collide
with the prefix; a range of exactly the issued IDs makes that negligible.

The tests corrupt the data in seven ways and require exactly the matching checks to fail. One undoes a
whole transfer, balances included, which only `acknowledged_writes` can notice. A proxy drops
commits or their replies, to show that unknown outcomes settle exactly once. In a manual run at 3,000/s,
PostgreSQL was restarted with `-m immediate` and was down for 12 s: all 80 clients reconnected, the 3
unknown outcomes settled, and every check passed.

## Accounting choices

- Commits count by completion time. By scheduled time, an overloaded server would be credited with the
  backlog that it finishes after the end.
- An unsent backlog enters the histograms. Otherwise a server that stops near the end has a good p99.
- Workers send their histograms to the main process every second, over a socket pair. Progress, the
  time series, several processes and result files then use one merge routine, with no shared memory.

## Check of the comparison script

`compare_with_postgres.py --only postgres --accounts 1000000 --duration 4 --warmup 2 --shared-buffers 1GB`
gave 44,682 tps at 364 us of server CPU and 75 us of pgbench CPU per transaction. An earlier, separate
measurement on the same kind of machine, with 4 million accounts, had 46,336 tps, 346 us and 75 us.
