# The older fast paths measured again, and shared memory for all local links

## Problem

Each fast path was built for a design that has since changed. The rule was to measure each by itself, and to delete what gains under 5%.

## Method

Temporary switches, on f2025aa without the compiler profile. *Reference* is the [reference layout](main-job.md), alternating within one run. The rest is from an otherwise
idle virtual machine with 32 cores: a million accounts, interactive clients, the report repeating, the data verified, and three rounds of 2 s, the second in reverse order.
4 groups had 1,000 TLS connections, and 64 groups 2,048 without TLS. **The host withheld 1 to 5 cores in most of these runs**, so only large effects show.

## The fast paths

| Path | Measure | With | Without | Verdict |
|---|---|---|---|---|
| Provisional statements | Reference, transfer p50, ms | 46.1 | 50.9 | Stays |
| Early prepare | The same | 46.1 | 56.3 | Stays |
| `RequestPacer` for batches | The same | 46.1 | 44.7 | Deleted in 4f21056 |
| | 4 groups, thousand tps | 56, 65, 53 | 56, 65, 52 | |
| `RequestPacer` for snapshot rounds | Reference, transfer p50, ms | 46.1 | 44.1 | Deleted in 4f21056 |
| | 4 groups, thousand tps | 56, 65, 53 | 65, 65, 61 | |
| Both | 64 groups, thousand tps | 36, 26, 46 | 40, 29, 48 | |
| | 4 groups at 40,000/s, transfer p99, ms | 35, 15, 25 | 39, 19, 17 | |
| | The same, the manager group's us per transaction | 25, 31, 28 | 25, 32, 33 | |
| `YieldCpuIfOversubscribed` | 64 groups, thousand tps | 36, 26, 46 | 27, 15, 32 | Stays |
| `SerialClientDetector` | One client, tps | 882, 942, 884 | 812, 887, 948 | |
| | The same on a busy machine, on tmpfs, with shared memory and the profile | 1,238, 1,922, 1,590, 1,576 | 1,011, 1,032, 960, 858 | Stays |

`MinimumSnapshot` had been removed before. The detector showed no gain on the idle machine, and why was not examined.

The pacer might have protected the manager from many coordinator loops. But the windows still bound a loop's requests, and the relays pace the packets. In `scale_benchmark` with 64 groups and 20 loops
at 57,000/s, the manager sent 11,658 packets a second with the pacer, 11,614 without it for batches, and 11,887 without it for rounds, whose bytes rose by 9%. A loop may now have four rounds per
round trip in place of two. That was not measured with hundreds of loops.

## Shared memory against Unix-domain sockets

[Links to a relay](link-layer.md#shared-memory-against-local-sockets) already used two rings. The worry about using them for all links was that a loop polls every ring in every turn.

| | Sockets | Shared memory (4aa80a1) | 45c4b11, sockets |
|---|---|---|---|
| 4 groups, thousand tps | 56, 65, 53 | 80, 67, 83 | 75, 67, 74 |
| Server us per transaction | 285, 260, 290 | 209, 241, 202 | 225, 248, 225 |
| 4 groups at 40,000/s, server us per transaction | 399, 425, 409 | 400, 379, 400 | |
| One client, transfer p50, ms | 1.76, 1.81, 1.89 | 1.95, 1.85, 1.77 | 1.97, 2.14, 2.05 |
| 64 groups, thousand tps | 36, 26, 46 | 43, 61, 50 | |
| 64 groups, shared memory after 3 s, MiB | 0 | 79, 90, 84 | |

It is no worse, so it is the only mechanism now. A link that has carried enough touches all of its 256 KiB, so the memory still grows after 3 s.

The first row overstates the gain: the cluster that ran first in a round was always the slowest or equal to it, and that was the first column's in rounds 1 and 3. For the same reason
these runs cannot exclude that the version with sockets had become slower since 45c4b11. The version with shared memory is not slower. Profiles of both versions were flat, with the same
functions on top, so nothing else was changed.

## The highest rate within 50 ms

[The manual](../docs/performance.md#the-highest-rate-within-50-ms) has three rounds of f2025aa with both changes switched on and a new compiler profile: 45,500, 88,760 and 89,998/s. In the first the host
withheld 148 CPU seconds in 47 s, against 2 or fewer in the others, and 51,567/s had a p99 of 143 ms. A second machine gave 88,517 and 85,097/s, and then a p99 of 69 ms at 84,471/s on a quiet host.
Four times PostgreSQL would be 103,000/s, which is above the closed loop's 93,000 to 100,000.

**PostgreSQL's search** had [not converged](one-machine-tail.md#result) with 200 connections. One run at 20,000/s gave these p99 per second, in this order:

| | Transfer p99, ms |
|---|---|
| 200 connections | 122, 22, 128, 105, 12 |
| The same after `CHECKPOINT` and `sync` | 381, 590, 672, 672, 557 |
| 100 connections | 19, 18, 11, 16, 12 |

The guess that the load's dirty pages cause the tail was not confirmed: a checkpoint made it worse, probably through full-page writes. The script now uses 100 connections, with which
four searches of six ended at their first rate. The other two were each machine's first, and were cut off: one's figures were lost, and the other had a p99 of 120 ms at 21,827/s.
The run above was its machine's first too, so the number of connections may not be the cause.
