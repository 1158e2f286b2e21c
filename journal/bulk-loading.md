# Bulk loading and index builds

Loading 4 million rows went from 3.1 s at the baseline to 6.3 s, against 5 to 6 s for PostgreSQL. Unless stated, figures are from 11 reserved
cores of a shared machine whose disk was shared too, with 4 groups, 1 coordinator and three copies on both systems.

## A wrong diagnosis

No thread seemed saturated: the coordinator used a third of a core and each primary a quarter, so we took it for network or flush latency. On a heavily
shared machine, four times as many spill batches in flight gave nothing (6.3-6.6 s against 5.9-6.5 s). Thirty-two outstanding requests per group in
place of four gave 5.0 and 4.2 s against 6.6 and 6.4 s, but the baseline took 7 s there too. Neither was kept.

A profile of the primaries showed the cause: **35% of their samples were in `futex`**. The row cache had been added since the baseline. With ascending
keys, the loop looks up each new key in the last page, while the write-back thread locks that same page for each row and the whole index for each
split, every 2 KiB. The threads were not idle for lack of work; they slept on each other.

## Changes

| Change | Commit | COPY of 4 million sorted rows, s | Server CPU, s |
|---|---|---|---|
| Before | 3ac5e45 | 5.82, 5.58, 5.83 | 20 |
| The cache merges up to 64 KiB of ascending records under one lock, and splits them once | f2146ac | 2.19, 2.46, 2.67 | 12 to 14 |
| Less work per row (below), with the unrelated changes of that hour | 67d829a to 7b358ad | 1.75, 1.78, 1.78 | 11 |
| PostgreSQL | | 5.27, 5.82, 5.74 | 12 |

The rows of that table ran alternately. 67d829a alone, in one pair of runs on a busier machine, took 3.25 s to 2.32 s, the coordinator from 690 to
410 ns per row and the primaries' loops from 2.2 to 1.9 µs. Its parts were not timed separately; the shares are from the profile before it.

| Part | Share before |
|---|---|
| A row was moved or copied four times between the parser and the request. The source now fills the batch, a projection that changes nothing has no operator, and a whole batch is swapped | About 20% of the coordinator |
| Lines and fields are found 8 bytes at a time | 17% of the coordinator; 22% with uuid rows |
| Plain integers skip UTF-8 validation and trimming. Hexadecimal digits come from a table | 18%; 14% with uuid rows |
| A request reuses its operators for each row (`Operator::Restart`) | About 10% of a primary's loop |
| The write buffer's index holds key prefixes. Every spilled row searches the 4,096 buffered ones | 15% of a primary's loop with uuid keys |
| Requests have 1,024 rows, and the window is 16 requests or 1 MiB per group. The old one, 4 requests of up to 256 KiB, had the same bound in bytes | |

## Other keys

`benchmarks/bulk_loads.py`, in seconds, alternating. The dashes were not run.

| Case | Rows | Before | After | PostgreSQL |
|---|--:|---|---|---|
| Random uuid | 1 million | 2.01, 2.10, 2.54 | 1.63, 1.65, 1.68 | 6.30, 5.61, 5.64 |
| Sorted, CSV | 1 million | - | 0.44, 0.43, 0.43 | 1.74, 1.67, 1.82 |
| Random text | 500,000 | - | 0.91, 0.87, 0.96 | 3.70, 3.32, 3.51 |
| Random uuid, a secondary index | 500,000 | - | 1.42, 1.42, 1.46 | 3.72, 4.30, 3.77 |
| Random uuid, a global unique index | 500,000 | - | 1.70, 1.70, 1.76 | 5.85, 6.09, 6.37 |
| `CREATE INDEX` on an integer | 1 million | 1.30, 1.27, 1.27 | 0.64, 0.67, 0.74 | 0.58, 0.53, 0.55 |
| `CREATE UNIQUE INDEX` on text, global | 1 million | 2.46, 2.08, 2.59 | 1.15, 1.21, 1.28 | 0.99, 0.97, 1.06 |
| `COPY TO` of the uuid rows | 1 million | 0.75, 0.63, 0.72 | 0.74, 0.54, 0.75 | 1.08, 1.13, 1.14 |

Random keys never met the contention, as they fall on different pages. They cost cache misses instead: finding the page and the record is about a
quarter of a primary's loop, and 40% of each member's write-back thread. Snapshard uses as much CPU as PostgreSQL or more, and wins by using more cores.

An index build wrote its entries in the order of the table, which is random in the index. It now sorts them first (0c081fa), so they take the path of
ascending keys. A global index merges the groups' sorted streams on the coordinator. The table's gain includes the two changes above. With the
first of them alone, a build on 4 million rows with 16 distinct values went only from 3.03-3.18 s to 2.82-3.02 s; with all three it takes 1.90-2.05 s.

## A quiet machine

32 cores, 474c735, `benchmarks/bulk_loads.py --filter 'bigint$'`, 4 million rows, three alternating runs.

| Seconds | Snapshard | PostgreSQL |
|---|---|---|
| `COPY FROM` | 1.56, 1.95, 1.64 | 4.87, 5.15, 5.19 |
| `COPY TO` | 0.63, 0.77, 0.71 | 1.59, 1.66, 1.71 |
| `SELECT` of a million rows | 0.41, 0.44, 0.39 | 0.53, 0.75, 0.56 |
| `CREATE INDEX` | 1.75, 2.01, 1.75 | 1.34, 1.30, 1.31 |

## What bounds it

- **COPY FROM.** psql needs 0.25 s to send the file. One coordinator thread parses it, and each primary's loop inserts a quarter. Both are about as
  long as the whole load, so a gain needs both: parsing on workers, and spilled rows without a lock each (the lock table is 24% of the loop).
  An ascending batch could stand for its locks as a key range. Neither was built.
- **CREATE INDEX** is still 1.1 to 1.5 times slower than PostgreSQL, which writes finished pages. Ours is an online build that locks and looks up
  each entry on one thread per group. Its profile is flat: locks 13%, the search in the cache 11%, the sort 10%.
- **SELECT** is bound by the client. psql used 0.62 s of CPU in a run of 0.62 s, and the coordinator 0.19 s. Streaming was not changed for speed.
