# What bounds the wallet on one machine

The estimate was 80 us of server CPU per transaction, and the first measurement 205 us at 85,000 tps.
[The changes since](coordinator-cpu.md) gave these medians on an otherwise idle 32-core virtual machine, in us:

| Part | Estimate | At first | Unix-domain sockets | And a compiler profile | No profile, 2,048 clients |
|---|--:|--:|--:|--:|--:|
| Coordinators | 37 | 100 | 93 | 84 | 84 |
| Data primaries, with the report | 20 | 70 | 64 | 56 | 51 |
| Data standbys | 20 | 15 | 15 | 13 | 12 |
| Manager group | 3 | 13 | 11 | 9 | 9 |
| Server | 80 | 198 | 182 | 163 | 156 |
| pgbench | | 90 | 88 | 84 | 91 |
| tps | | 85,091 | 91,072 | 99,146 | 102,511 |

With 4 million accounts, the shipped flags and the other changes of that day, the medians were 103,051 tps at 164 us with 1,024 clients, and
108,751 tps at 148 us with 2,048.

[The final measurement](measurements-one-machine.md#against-postgresql), at 848a092, gave 92,819 tps at 175 us and 104,693 tps at 153 us (149 to 155).
With 3,072 clients it gave 149, 141 and 146 us, in alternation with 7e41828 at 141, 143 and 144 us (108,007 to 113,960 tps). So the limit of 150 us
is met by larger batches, at a transfer p99 of 140 to 190 ms. TLS was not run with that many.
**The limit of 150 us is therefore missed**, and client TLS adds another 40 us. The two series ran on different virtual machines and did not alternate,
and their ranges overlap, so they neither show nor exclude a regression.

## The profile

A coordinator, before these changes, on 11 reserved cores of a shared machine:

| Share | Where |
|--:|---|
| 47% | `send`. A loopback send also runs the receiver's TCP input (21%) and wakes it (7%). |
| 6% | `recv` |
| 5% | `epoll_wait` |
| 42% | Our code, of which no function has more than 2% |

A data primary's loop spends 38% in the kernel, 17% in wake-ups alone, and about 12% in the first load of a row or its versions.
A standby's loop spends 42% in wake-ups.

The estimate took 8 us for the server's side of a client round trip, from an echo test whose state stays in the cache. With hundreds of
connections it does not, and on this machine a load that misses the second-level cache takes 180 to 470 ns. pgbench shows the
same effect: it does little besides those 3.4 round trips, and takes 75 to 90 us for them.

## Why not 100 us

Two parts do not depend on the speed of our code:

| Part | us | Arithmetic |
|---|--:|---|
| The kernel's work for the clients | about 40 | 58% of a coordinator's 100 us was in the kernel. The links' part is estimated at a third of that. |
| The report | about 30 | It repeats back to back, so about 3 cores scan however fast they are: 3 cores / 100,000 tps. |

That leaves 30 us for 3.4 statements on a coordinator, 2.2 fragments on the primaries, three copies of each write, and the manager. They
take about 90. Per-batch costs fall with more clients, at the price of latency. Pacing the report would remove most of its 30 us, but
would only make reports slower on cores that are otherwise idle.

## Why 3 times PostgreSQL is near the limit

PostgreSQL's 39,000 tps make the aim 117,000. The clients share the 32 cores, so with every core busy the limit is
32 cores / (153 + 91 us) = 131,000 tps. The runs kept 25 cores busy. With 1,024 clients the rest is latency: a write waits for two
replicated flushes in series, and 15 logs share one disk. With 2,048 the coordinators' ten loops are 86% busy.

## 203 processes

With 203 processes on the machine it reaches about 63,000 tps. The first guess was that the shared disk bounds it, but the profile
showed the cores: few messages and log rounds share a batch. [The full topology](full-topology-on-one-machine.md) has the figures.
