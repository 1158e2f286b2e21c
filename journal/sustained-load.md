# Sustained load on one machine

All runs are of 904e18fb unless stated, on virtual machines with 32 cores: 4 groups, 2 coordinators, TLS, and the stored data verified. Neither of the first two problems is fixed.

## The stall after 30 s

Pipelined clients at 100,000/s for 55 s, with a million accounts and the report repeating:

| Data on | Cores withheld | Transfer p99, ms | Median and worst p99 of a second |
|---|--:|--:|---|
| Disk | 1.4 | 61 | 44, 86 |
| Disk | 0.6 | 57 | 40, 90 |
| tmpfs | 0.1 | 37 | 18, 118 in the first second |

[The stall](waiting-policy.md) did not recur, but **this rate did not hold 50 ms for a minute on a disk**. The primaries' loops run for 87% of the time and wait for a core for about 6%, so any disturbance queues.
The first compactions do come at 30 s. On tmpfs they left the p99 alone, and the loops' profiles were flat in the worst seconds, so neither their CPU time nor a lock is to blame.
The flush after 64 MiB of log makes the nodes write table files within two seconds of each other, despite their random limits on dirty rows. The disk remains the suspect.

We then tried no table files at all, and a random flush size with either a rate limit of 32 MiB/s or LZ4 for ingested files. That machine lost 3 to 8 cores, and
none of those runs sustained the rate, so they show nothing. The prototypes were single lines, and are not in the history.

## Fewer reports beside load

`TaskThrottle` is the cause. One run each, with interactive clients that saturated that machine at 60,000 to 64,000/s:

| | Reports in 8 s | Median, ms |
|---|--:|--:|
| 67159d07, with serial scans | 282 | 28 |
| 904e18fb | 140 | 55 |
| A prototype that runs a transaction's waiting jobs as one batch on one thread | 172 | 46 |
| No throttle | 275 | 27 |

Because of the saturation, these runs do not show what a report adds to the transfer p99, so the throttle stays.

### Two tasks per scan (added in 2992d67a, removed in c89caf04)

A busy primary runs a report's ten tasks in sequence, and each waits for turns of the loaded loop. This change divided a scan into only two there.
Three alternating runs of 8 s per rate against f03c3fc4, with [the manual's command](measurements-one-machine.md#on-another-machine):

| | Reports before | With two tasks | Transfer p99 before, ms | With two tasks |
|---|---|---|---|---|
| Interactive, 60,000/s | 219, 223, 233 | 300, 309, 309 | 29, 29, 28 | 30, 28, 36 |
| Interactive, 70,000/s | 187, 190, 196 | 250, 254, 264 | 33, 31, 30 | 35, 33, 33 |
| Interactive, 80,000/s | 157, 158, 159 | 218, 219, 229 | 75, 68, 68 | 52, 50, 62 |
| Pipelined, 100,000/s | 118, 120, 145 | 175, 188, 170 | 50, 62, 32 | 99, 46, 94 |

By the medians it completes 34 to 46% more reports, and the machine's CPU time per run was the same (983 against 986 s). The p99 fell at 80,000/s, but rose at 70,000/s
and in two of the three pipelined pairs. Three runs cannot separate the latter from noise, and the transfer p99 matters more, so the change is removed until a longer series decides.

## Data larger than the cache

With `cache_size_mb = 16`, 4 million accounts and a ledger from 20 s of load, a primary had 44 MiB of partly compressed table files, all in the page cache.
At 30,000 pipelined transactions/s for 15 s, with the report, the transfer p99 was 16 ms. The worst second had 64 ms, during compactions. This is one run, and its data is well below ten times the cache.
