# Server CPU on one machine

## Problem

The wallet through pgbench took 205 us of server CPU per transaction, against a limit of 150. Coordinators took 100.
[The roofline](roofline.md) has the profile and what bounds the figure now, and [TLS](tls-records.md) has its own entry.

The profile is flat: 58% of a coordinator is in the kernel, and no function of ours has more than 2%. The samples fall on the
first instruction of large functions and on the first use of a session's memory. A loop that follows random pointers shows why
(ns per load, on a reserved core of a shared machine):

| Working set | 256 KiB | 2 MiB | 8 MiB | 32 MiB | 256 MiB |
|---|--:|--:|--:|--:|--:|
| 4 KiB pages | 7 | 24 | 182 | 298 | 473 |
| Huge pages | 7 | 170 | 182 | 204 | 271 |

The virtual machine gets next to nothing from the third-level cache. The sockets and sessions of a loop pass through its 1 MiB
second-level cache and evict the code as well. So CPU time follows the bytes of code and state that a turn touches, and a larger
turn is cheaper per statement. A system call itself takes 0.26 us, and a clock read 0.04 us.

## Each change by itself

An otherwise idle 32-core virtual machine, three alternating rounds of the command below at 83ffc5d, which has the switches (e3bbe47
removes them). Each row differs from the second in one thing.

```sh
benchmarks/compare_with_postgres.py --only snapshard --accounts 1000000 --warmup 4 --duration 5 --threads 12
```

| | tps | Server us/tx | Coordinators | Verdict |
|---|---|---|---|---|
| TCP links, as before | 85,091, 83,176, 87,603 | 198, 203, 194 | 100, 103, 98 | |
| **Unix-domain sockets within a host** | 91,072, 85,264, 93,119 | 182, 190, 177 | 93, 97, 91 | Kept: 16 us |
| **Profile-guided optimization and ThinLTO** | 89,727, 102,622, 99,146 | 176, 156, 163 | 90, 81, 84 | 19 us; see below |
| 2,048 clients in place of 1,024 | 102,511, 101,137, 110,134 | 156, 156, 147 | 84, 84, 79 | Transfer p99 132-157 ms in place of 54-74 |
| 8 pgbench threads in place of 12 | 86,772, 98,635, 91,061 | 188, 171, 180 | 96, 87, 92 | Noise |
| 3 loops per coordinator in place of 5 | 70,120, 74,056, 73,049 | 188, 176, 178 | 81, 76, 78 | Cheaper loops, but saturated |
| A turn lasts at least 600 us | 66,584, 68,847, 68,920 | 204, 193, 192 | 100, 93, 93 | Rejected |
| `SCHED_BATCH` | 76,804, 78,853, 79,026 | 203, 197, 196 | 106, 102, 102 | Rejected |
| `MALLOC_CONF=thp:always` | 81,482, 81,375, 88,556 | 196, 192, 182 | 100, 97, 93 | Rejected |

**Unix-domain sockets.** A loopback TCP send runs both halves of TCP in the sender. Each node now also listens on an abstract
socket that is named after its address. Containers can share a host's address without sharing its network namespace, so a refused
connection goes on to TCP. The handshake is the same. Clients stay on TCP, as PostgreSQL's do in the comparison.

**A minimum turn** was meant to coalesce wake-ups, as a network card does with interrupts. On 11 saturated cores, 1 ms gave 235 us
against 268 and 271 at the same throughput, in one run. With cores to spare it only lengthens each of a transaction's hops.

**Huge pages** make a distant load cheaper, and gave a coordinator 3 to 5% in the comparison described next. The whole cluster
showed no gain with a million accounts. [The row cache](row-cache.md) has the measurements that later turned them on.

## Prefetching (added in 60773e4, removed in 00f183c)

The guess was that overlapping the misses on a session's state would save 8% of a coordinator. The loop prefetched all ready
streams, and before each `recv` the session, its coroutine frame, buffers, portal and transaction.

A shared machine varies by more than that between runs. So the two coordinators of one cluster ran the two versions at the same time,
each with its own pgbench, and then changed places. Coordinator us per transaction, in intervals of 2 s:

| | First start | Places changed | Changed back |
|---|---|---|---|
| Without | 110, 122, 118 | 120, 125, 117 | 124, 129, 122 |
| With | 107, 124, 120 | 123, 124, 118 | 119, 125, 121 |

Nothing. The prefetching took 1% itself, and the session's functions kept their shares. That pointed to the code, not the data,
and so to the compiler.

Pinning each loop to a core, in case migrations emptied the cache, gave 282, 289 and 321 us against 268 and 271.

## Not built

| Idea | Bound from the profile |
|---|---|
| io_uring for a turn's sends and receives | It saves about 9 system call entries per transaction, 2.5 us. The TCP work and the wake-ups stay. Docker's default profile refuses it, so it would be a second path. |
| Avoiding a `recv` that ends in `EAGAIN` | There is none: a turn reads a socket once, and only if it is ready. |
| Edge-triggered epoll | At most half of the 3.5% of a coordinator that polls ready sockets. |
| Fewer clock reads, cheaper metrics, a pool of coroutine frames, the codec | 0.5%, 0.2%, 0.9% (all of `new` and `delete`) and 0.5% of a coordinator. |

## How the compiler gets its profile

| Option | Verdict |
|---|---|
| `make build` builds twice and trains in between | Never stale, but the instrumented build alone took 112 s on 32 cores. The program would differ from build to build, and every edit would defeat the compiler cache. |
| A profile in the repository, which `make profile` rewrites | Chosen. One reproducible build, and the tests run the program that is shipped. The file has 2.7 MB. |

The training includes other key types, TLS, all query protocols, COPY and the query families, because a branch that it never takes
is compiled as rare. The 19 us above are from a profile of the wallet alone, together with ThinLTO.

The flags that are shipped have no ThinLTO. Three alternating rounds on the idle machine at 60f543f, with 4 million accounts and all checks
passing. The profile was older than a rewrite of the scan and of a transaction's first statement:

| | tps | Server us/tx | Transfer p99, ms | Report, ms |
|---|---|---|---|---|
| No profile | 93,658, 93,109, 91,800 | 179, 179, 179 | 85, 65, 77 | 43, 46, 42 |
| Profile | 103,051, 102,391, 107,743 | 164, 164, 157 | 49, 48, 51 | 52, 51, 51 |
| Profile, 2,048 clients | 98,886, 111,214, 108,751 | 159, 144, 148 | 160, 128, 126 | 39, 38, 38 |

So the profile alone gives 15 us, and did not lengthen the build (186 against 187 s, side by side). The report was slower with it at 1,024 clients,
either from the old profile or from fewer idle cores. The ThinLTO build of that run failed, and the cause was not examined. From the two
tables it would add about 4 us, and it would make each test program's link a compilation.

### The cost of a stale profile

`271f6e3e` was built with its own profile and with that of `67159d07`. Each ran [the interactive closed loop](measurements-one-machine.md#closed-loop) on a new cluster, in three rounds, the new profile first.

| Profile | Transactions/s | Transfer p99, ms |
|---|---|---|
| Of `67159d07` | 47,051, 48,824, 51,684 | 17.4, 18.4, 15.5 |
| Regenerated | 51,777, 49,813, 53,491 | 16.0, 16.6, 16.9 |

The new profile won each round, by 10, 2 and 3%. The medians differ by 6%, but the ranges overlap, so the size of the gain is uncertain.

## One client on an idle cluster

A trace of all nodes' system calls during one hold of 2.8 ms, on a disk that other jobs shared:

| Step | us | Of which |
|---|--:|---|
| 4 round trips to the client | 700 | Two wake-ups each, and pgbench |
| The snapshot read | 115 | The manager's primary and a standby in parallel |
| 2 statements at the data node | 240 | 20 us of work each |
| The prepare, in the data group's log | 890 | 400-450 for the flush; the rest is 6 wake-ups in series |
| The decision, in the manager's log | 850 | The same |

A wake-up takes 15-20 us in the waker and about 50 us until the woken thread runs. It is 62% of the coordinator's CPU time here,
and our own code 14%. PostgreSQL has the client's round trips and one replicated flush. The second one is the price of a single
decision log, and no tuning removes it.

**Busy-polling** had been rejected as a general rule, because it cost 36% more CPU under moderate load. A loop now polls only
while one client is the sole active one on it and sends statements back to back, and at most one loop of a process does so.
That costs up to one core per coordinator. Three alternating runs of 2 s, on 11 reserved cores of a shared machine:

| tps | Sleeping | Polling |
|---|---|---|
| The wallet mix | 541, 573, 524 | 759, 767, 723 |
| Balance reads alone | 3,094, 2,741, 2,900 | 4,907, 4,727, 4,277 |
| The mix, with a busy process on each core | 322, 360, 470 | 286, 459, 318 |

The coordinator then takes 1,300 us per transaction of the mix in place of 430. Two first versions failed:

- Without a `sched_yield` between polls it was 3 to 9% faster on 11 cores, but on two cores gave 398 and 372 tps, against 762 and
  769 without polling and 914 and 853 with the yield.
- With a rule per loop, four clients on four loops gained 10% for 78% more CPU. With the rule per process they do not poll.

## Other client paths

`-M simple` cost a coordinator 121, 128 and 124 us per transaction while `-M extended` cost the other 122, 125 and 121, which is also
the range of `-M prepared` above. So the [statement cache](statement-cache.md) has left nothing to gain there.

A connection took pgbench 17.4 ms, or 18.2 ms with TLS, nearly all of it in the client, whose SCRAM runs 4,096 iterations.
With TLS, half of the coordinator's share is the key exchange over P-384, which the test machine's OpenSSL configuration prefers. That is the
operator's policy, so it stays.
