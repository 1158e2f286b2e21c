# What bounds the wallet on one machine

[The highest rate within 50 ms](#the-highest-rate-within-50-ms-after-050) has the current table, and [the last section](#less-work-for-each-statement) the changes since. The others are from before release 0.5.0.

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

## The highest rate within 50 ms, after 0.5.0

The target was 1.35 times the rate of 0.5.0. **It was missed: no change was kept.** `sustained_rate.py` searches downward from the throughput of a closed loop, so that loop bounds the figure, and was measured in its place.
The layout is the benchmark's: 4 groups, 2 coordinators with 8 loops each, 4 million accounts, 1,000 interactive TLS clients on 10 threads, and the report repeating.
The machines were otherwise idle virtual ones with 32 EPYC cores and 512 KiB of second-level cache for each. The compiler profiles were the committed ones. These runs did not verify the answers or the stored data.

**The suspected loss of 6% is not there.** In alternation, runs of 5 s gave 79.6, 80.5, 84.0, 78.8, 79.8, 79.8 and 78.9 thousand/s with 0.5.0, and 79.9, 82.2, 82.4, 75.3, 77.8, 82.9 and 84.6 with 17036ba7.
The earlier comparisons had CPU steal.

### Where the cores go

17036ba7 at 79,900/s, with a transfer p50 of 20 ms and a p99 of 43 ms. 0.5.0 had the same shares.

| | Threads | Cores | Of which in the kernel | us per commit | Busiest thread | Waiting for a core, cores |
|---|--:|--:|--:|--:|--:|--:|
| Coordinators' loops | 16 | 11.3 | 4.1 | 141 | 71% | 1.1 |
| Load generator | 10 | 6.6 | 3.7 | 82 | 66% | 1.0 |
| Data primaries' loops | 4 | 3.1 | 0.2 | 38 | **77%** | 0.3 |
| The report's scans | 32 | 1.5 | 0.1 | 18 | 6% | 1.0 |
| Data standbys' loops, and write-back | 20 | 1.1 | 0.2 | 14 | 9% | 0.6 |
| Log flushes | 15 | 0.7 | 0.6 | 8 | 8% | 1.3 |
| Managers' loops | 3 | 0.5 | 0.2 | 6 | 21% | 0.5 |
| Others | | 0.6 | | | | |
| Idle | | 6.6 | | | | |

- **No thread is saturated.** The primaries' loops come closest. Cores are idle because all 1,000 clients wait: a statement takes about 3 ms, since it passes four turns of about 0.7 ms, and a commit about 6 ms. These two are derived from the medians of the transaction types.
- **The cost of a request depends on the size of its turn.** 2,000 clients gave 111,700/s at 169 us of server CPU and a p99 of 76 ms, with half the reports. 4 loops for each coordinator took 103 us in place of 141, and gave 74,500/s.
  Those points fit about 80 us for each transaction plus 200 us for each turn of a coordinator. The likely cause is that a turn starts with cold caches; the machines have no counters to show it.
- **The p99 passes 50 ms through a backlog.** It was 29 to 37 ms at 65,000/s, and 37 to 46 ms in the closed loop, so no stage has a long tail of its own. Near the peak, an open loop cannot make up a slow second.
  The stores' background threads take 1 to 2.6 cores for 2 to 6 s, about every 13 s, and the worst seconds of a series were 15% below its median. That the two coincide was not traced.

### The limit

| Bound | Arithmetic | Commits/s |
|---|---|--:|
| All cores at today's cost | 32 cores / 310 us | 103,000 |
| Four primaries at today's cost | 4 cores / 38 us | 105,000 |
| **The target** | 1,000 clients / 9.3 ms | **108,000** |
| All cores at the cost of 2,000 clients | 32 cores / 238 us | 134,000 |
| Only the clients' round trips, with OpenSSL on both sides and full turns | 32 cores / (3.4 x 2 x 8.5 to 14 us) | 340,000 to 550,000 |

The target needs shorter turns and cheaper requests together, and each is the other's price. So it needs about a third less work for each request in the coordinators, the primaries and the load generator at once.

### Options

Temporary switches changed at random every second or two of one closed loop, two to four times each, and are not in the history. Differences under 4% are noise.

| Option | Throughput | Verdict |
|---|--:|---|
| No report | +2 to +9% | The bound on any gain from a cheaper scan |
| Scans under `SCHED_IDLE` | +9% | **Rejected.** The scans got 30% less CPU, and an open loop completed 228 reports in place of 350 |
| Scans on 4 of the cores | +5% | Needs a choice of cores, which a node cannot make on a shared machine. Reports were not counted |
| Each loop on its own core, and all else on the other cores | +12%; +4% beside `SCHED_IDLE` | The same. The loops alone on fixed cores gained 1% |
| Resume and write the rings after each input, in place of once in a turn: primaries; coordinators; both | 0; -1 to +2%; -1 to +3% | Dropped |
| The same in the load generator | -2 to +1% | Dropped |
| No turn interval; 0.4 ms; 0.8 ms; 1.2 ms | +2 to +5%; +3%; -9%; -16% | Without it, 65,000/s cost 8% more CPU. Unchanged |
| Spinning through the turn interval | +2% | 50 us more for each commit |
| Batch interval of at most 1 to 1.5 ms: data; manager | -6 to +1%; +1 to +2% | Unchanged |
| No `BatchPacer` | -2% | The p99 rose from 38 to 45 ms, so it stays |
| 80 admissions in a turn, in place of 16 | +4% | Within the noise |
| 6 loops for each coordinator (one run) | -4% | 8% less CPU |
| Huge pages for the heap; data in memory (one run each) | -2%; +4% | |
| B-tree nodes of 1 KiB in the overlay and the row cache (four runs) | +1% | The primaries took 40 us with both, although these trees have a quarter of their profile |

My wrong guess was that a latency-bound closed loop gains from earlier output. It only makes the next stage's turns smaller and dearer.

### What stands in the way

The profile of a coordinator is flat: 37% in the kernel, 12% in OpenSSL, and no function of ours above 2% or source line above 0.5%. No cut of that size passes the noise.
What remains is to shrink the code that a turn executes, or to make fewer passes through turns, with fewer sequential round trips or pipelined clients.

## Less work for each statement

**The target of 1.35 times is still missed.** The changes below give about 1.07 times in the closed loop, and part of that is the load generator's. `sustained_rate.py` itself was not run.

### Counts

Callgrind with simulated caches of 32 KiB and 512 KiB, user mode only, without the report. The coordinator has one loop and 64 TLS clients. Its turns are full, so these figures omit the cold start.

| For each | Instructions | First-level instruction misses | Second-level data misses | Allocations | Our code that runs |
|---|--:|--:|--:|--:|--:|
| Statement on a coordinator, before | 39,250 | 1,399 | 401 | 32 | 245 KB |
| The same, after | 36,480 | 1,228 | 402 | 32 | 246 KB |
| Request on a primary, before | 25,600 | 1,270 | 109 | 32 | 204 KB |

OpenSSL had 11,700 of the coordinator's instructions, without its calls of the allocator. The largest function of ours had 1,085. A statement runs more code than the first-level cache holds, so it fetches each line again.

### Each change by itself

Most rows are temporary switches, which all processes changed together every 20 to 30 ms, for 50 to 80 s, on a busy shared machine: 2 groups, 2 loops, 128 clients in a closed loop, and the data in memory.
Two equal settings differed by up to 0.7% on the servers, and 2% on the load generator, and the primaries varied by up to 2% with switches that do not affect them. The switches are not in the history. *Paired* means simultaneous clusters at 4,000/s, three times.

| Change | CPU time of the coordinator | Others | Verdict |
|---|--:|---|---|
| Read all sockets of a turn, and then decrypt | -2.5% | Load generator -4% | **Kept** (cac3c7f5) |
| And encrypt all output before the first send | -3 to -4% for both | Load generator -5.5% for both | **Kept** |
| `ERR_clear_error()` only if the queue has an entry | -2% | About 2,000 instructions: it calls `free()` 32 times | **Kept** (8339b536) |
| Trim jemalloc's thread cache every 4 MiB, in place of 64 KiB | -4% in one paired run with 16 MiB, whose equal settings differed by 1.5% | Refills fell from 1.33 to 0.17 for each statement. Up to 4 MiB more memory on a primary | **Kept** (b6bbeddd) |
| A small table for the first 1,536 row locks | | Primary -2.5% | Dropped as a second path. 64 partitions that shrink earlier (14c6a6c2) touch about as many cache lines, and were not timed alone |
| ThinLTO for the executable, paired | -2 to -3% | Server -3%. With a new profile -4 to -5%, and 11% fewer instructions of ours | Added in c3396ce0 and removed in 27b68fde: the build took 54 minutes of CPU time, where similar ones took 43 to 45, and the C++ tests would run other machine code |
| A new profile | Not timed | 2% fewer instructions and 7% fewer instruction misses in our code; that build also had link-time optimization without imports | The training now has the main benchmark, increments and the payment applications |
| Splitting functions into hot and cold parts, paired | 0 | | Dropped |
| Prefetching the stream, the `SSL` object, the session, its frame, portal, statements and transaction, in three stages | -1% | | Dropped, for the [second time](coordinator-cpu.md) |
| All Binds of a turn before its Executes | +1% | | Dropped |
| One read of the clock for 64 calls, in place of 10 for each statement | -1% | | Dropped |
| `send` and `recv` without glibc's cancellation points; OpenSSL's read-ahead | +1%; +3% | | Dropped |

My wrong guess was again the prefetch. The first use of a session's memory has the most samples, and a prefetch did remove those, but took about as long itself. Page walks are the likely cause; the machine has no counters to show it.

### Together

32cf6250 against 14c6a6c2 in the benchmark's layout, on an otherwise idle machine, with the same outdated profile. Closed loops of 7 s, in four alternating rounds, all with exit status 0.
Each cluster ran the old load generator and then the new one, so the latter's gain includes any effect of that order. The runs marked * lost 29 to 33% to CPU steal, and the others at most 2.5%.

| Server | Load generator | Thousand/s | Server, us per commit | Coordinators' loops | Primaries' loops | Load generator | Reports |
|---|---|---|---|---|---|---|---|
| Old | Old | 74.9, 77.1, 71.5, 78.7 | 241, 234, 242, 223 | 150, 147, 152, 138 | 41, 41, 42, 38 | 85, 83, 85, 78 | 70, 67, 62, 67 |
| New | Old | 74.6, 37.8*, 77.6, 82.5 | 237, 351*, 222, 210 | 147, 225*, 138, 131 | 41, 53*, 39, 36 | 84, 107*, 79, 76 | 67, 43*, 69, 72 |
| Old | New | 75.3, 79.6, 75.2, 79.8 | 239, 230, 231, 221 | 149, 144, 145, 139 | 41, 40, 40, 38 | 81, 79, 80, 76 | 67, 67, 64, 70 |
| New | New | 80.0, 35.6*, 79.8, 84.2 | 225, 354*, 219, 209 | 141, 230*, 137, 130 | 39, 52*, 38, 37 | 79, 103*, 76, 73 | 68, 40*, 70, 73 |

In the three rounds without steal, the new server gained 0, 9 and 5% with the old load generator, and 6, 6 and 5% with the new one. Both together gained 7, 12 and 7%. The ranges of the servers overlap.
Far below saturation, where a turn has few statements, the server's gain was 1 to 2% (paired).

### What stands in the way

The target needs about 230 us for each commit in all, where 295 remain. The rest of this is estimated from the profiles. About 100 of them are the kernel's work for the clients' round trips on both sides, about 25 are OpenSSL's, and about 45 are the report, the standbys, the flushes and the manager.
So our code on the coordinators, the primaries and the load generator would have to fall from about 125 us to 60. No layer has that: removing every allocation would save about 3% of a coordinator, and every clock read 1%.
It would take a second executor for point statements that fits the instruction cache, or fewer round trips of the clients.
