# What bounds the manager alone

## Problem

`manager_benchmark` ([command](measurements-one-machine.md#the-manager-alone)) gave 1.4 million transactions a second, against an aim of 3 million. Eight production proxies hold 20,000
transactions, and `--clients` coroutines (16,000 by default) each begin one more and commit a random held one, through the replicated and flushed log.

No thread was saturated. The manager primary's loop used 0.6 cores, 430 ns per transaction, so even a saturated one would have stopped at 2.3 million. Its profile: the hash table of IDs in flight
about 30%, decoding each commit twice 20%, encoding 10%, sorting the finished IDs 10%. The proxies spent a sixth of their time in the binary searches of their mirrors.

## Changes, each by itself

Each row adds to the one above; the first is 4ba446e. Three alternating runs of 3 s on 11 reserved cores of a shared machine, with the three logs on its shared disk. CPU time is per
transaction, with 16,000 clients.

| Change | Million/s, 16,000 clients | 64,000 clients | Primary's loop, ns | All proxies, ns |
|---|---|---|---|---|
| None | 1.42, 1.43, 1.36 | 1.64, 1.64, 1.59 | 429, 420, 433 | 1,430, 1,410, 1,470 |
| The primary applies the commands that it has already decoded; a branchless sort (8f24762) | 1.71, 1.77, 1.63 | 1.99, 2.02, 1.85 | 362, 338, 368 | 1,360, 1,370, 1,430 |
| The list as bitmaps of 64 IDs, one set for all and one per session (036c5a7) | 2.20, 2.24, 2.17 | 2.79, 2.63, 2.73 | 286, 273, 281 | 1,420, 1,350, 1,450 |
| A mirror's table has a slot for every recent ID (031f4a8) | 2.33, 2.14, 2.20 | 2.83, 2.73, 2.71 | 275, 281, 277 | 1,120, 1,170, 1,200 |

The last gains no throughput here, but saves 18% of the proxies' time, and data nodes run the same code. No message or stored format changed, and a delta still takes 1.0 bytes per transaction and link.

## What bounds it now

The same changes on a1585d5:

| Clients | Logs | Million/s | Time for a begin and a commit (clients / rate) | Primary's loop, cores |
|--:|---|---|---|---|
| 16,000 | Disk | 1.38, 2.21, 2.29 | 7 to 12 ms | 0.46 to 0.62 |
| 64,000 | Disk | 2.67, 2.83, 2.85 | 23 ms | 0.62 |
| 128,000 | Disk | 3.18, 3.21, 3.56 | 36 to 40 ms | 0.70 to 0.72 |
| 16,000 | `/dev/shm`, one run | 2.81 | 5.7 ms | 0.70 |
| 64,000 | `/dev/shm`, one run | 3.50 | 18 ms | 0.72 |

So **3 million is reached only with 128,000 concurrent requests**, which are in flight in addition to the 20,000, and not with the default.

- **The ceiling is the primary's one thread:** 220 ns per transaction in large batches, or 4.5 million a second. What remains is flat: decoding a fifth, encoding the log entry and the delta a sixth,
  and the bitmaps and the sort an eighth each.
- **Below it the closed loop is bound by latency.** With 16,000 clients, 3 million needs a cycle of 5.3 ms. The clients move in large batches through stages that run one after the other: the primary
  takes 16,000 x 277 ns = 4.4 ms for all of them, each proxy 2,000 x 1.15 us = 2.3 ms for its share, and the disk adds about 1.4 ms. That is 8.1 ms without any overlap, against 7 measured.

## What did not help

**Wrong guess: small turns in the proxies would overlap the stages.** With at most 256 or 64 begins per turn, as a coordinator's socket reads would allow, 32,000 clients gave 2.44 and 2.46 million against
2.40 (one run each). It was not kept.

Not tried: copying a batch's bytes into the log in place of encoding it again, and a columnar encoding of commits, which would change the log's format. The wallet's goal is 240,000 a second, which takes
less than a tenth of the present ceiling.
