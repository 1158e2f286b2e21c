# The full topology on one machine

## Problem

64 groups of three, 8 coordinators and the manager group are 203 processes. On 32 cores they gave 27,000 tps, a third of what 4 groups give, against
an aim of 60,000. The guess was the disk: 192 logs share it, and it does 20,000 to 45,000 flushes a second.

## Profile

On e752f57, 22 reserved cores of a shared machine, a million accounts, 2,048 interactive connections, one run of 5 s each. Cores are from
`/proc/*/task/*/schedstat`, which also gives the time that threads were runnable but waiting.

| Threads | Cores, on disk (25,395 tps) | us per transaction | Waiting for a core | Cores, in `/dev/shm` (32,777 tps) |
|---|---|---|---|---|
| 8 coordinator loops | 3.6 | 142 | 4 | 4.4 |
| 64 primary loops | 4.3 | 169 | 22 | 5.8 |
| 128 standby loops | 1.3 | 51 | 4 | 2.5 |
| 192 flush threads | 3.3 | 130 | 17 | 1.4 |
| The report's scans | 2.3 | 91 | 14 | 2.8 |
| Soft interrupts, partly within the above | 2.0 | | | 1.4 |

**Wrong guess: the disk.** Without it throughput rose by only 29%. The cores were the bound, at about 580 us of server CPU per transaction. `perf` was
flat: the cost is per message and per log round, and nothing is batched. Each of the 512 links carries 50 transactions a second. In `/dev/shm` each group
flushed about 350 times a second, for 1.3 prepares at a time.

Batches are supposed to grow with load, and did not: three times the connections gave 5% more. The reason is in the first row. Each coordinator loop was
always runnable but got 0.45 cores, since it has the same weight as each of 192 data nodes. The queue formed in front of the coordinators, and the data
nodes, which were waiting for work, woke up for each message.

## Attempts

On half of the topology (32 groups, 4 coordinators) and 11 reserved cores, on disk. The machine's speed changed between rows, so compare only within one.

| Change | Connections | tps before | tps after |
|---|---|---|---|
| `SCHED_BATCH` for the data nodes | 1,024 | 12,276, 12,499 | 12,722, 13,273 |
| The same with nice 5 | 1,024 | 12,276, 12,499 | 12,952, 13,024 |
| A data node's turn lasts at least 1.5 ms | 1,024 | 12,083, 13,446 | 11,397, 12,693 |
| At least 4 ms | 1,024 | 12,083, 13,446 | 13,769, 14,847 |
| Two loops per coordinator | 3,000 | 19,041 | 17,089 |
| `SCHED_BATCH`, and nice 10 for each data node's *autogroup* | 1,024 | 17,538 | 21,765 |
| The same | 3,000 | 19,041 | 28,900 |
| The same, and turns of at least 8 ms | 3,000 | 28,900 | 29,941 |

**Nice 5 did nothing because it had no effect.** The launcher gave each node a session, and Linux divides the CPU between sessions before it looks at nice
values. Once the priority applied, the queue moved to the data nodes: the primaries' wake-ups fell from 26,000 to 8,000 a second and the flush threads' from
72,000 to 32,000, for 1.5 times the work. A minimum turn adds almost nothing to that, and would slow an idle cluster, so it was dropped.

Each part by itself, with 24 groups, 3 coordinators and 700 connections, in two alternating rounds: unchanged 15,770, 15,962; nice 10 alone 19,050, 18,698;
nice 19 alone 20,030, 19,329; nice 10 with `SCHED_BATCH` 21,628, 19,029. (In a third round, with 17,212, 15,306, 15,843 and 19,497, another of my scripts had
deleted the cluster's directory.) The last is kept (b587b15). It applies
only where data nodes far outnumber the cores and share their host with a coordinator. The nodes have shared one session since 3068f88.

## Result

An otherwise idle machine with 32 cores that also ran the client, 4 million accounts, on disk, the report repeating. 3068f88 and b587b15 in alternation.
The step from 27,000 to the first column came from changes to the links, the log, the scans and the commit path.

```sh
snapshard cluster up --dir D --groups 64 --coordinators 8
snapshard bench wallet --url "$urls" --accounts 4000000 --threads 4 --warmup 2 --duration 4 --connections 5000   # sslmode=disable
```

| Load | tps before | tps after | Transfer p99 after, ms |
|---|---|---|---|
| 2,048 connections | 43,494, 50,201, 46,829 | 59,092, 52,404, 61,558 | 135, 152, 128 |
| 5,000 connections | 49,048, 48,796, 54,160 | 64,222, 57,062, 63,375 | 463, 541, 467 |
| 5,000 connections, `--rate 60000` | 50,121, 47,119, 51,814 | 60,202, 57,436, 59,916 | 238, 647, 213 |
| 2,048 connections, `--pipeline` | 71,235, 69,737, 75,875 | 88,096, 83,442, 86,407 | 65, 72, 65 |

The host withheld 33 CPU seconds from the second run after the change, and 1 from each of the others. The total and the ledger were right after every run.

## What bounds it now

32 cores at 60,000/s allow 533 us per transaction, the client included, and 4 groups need under 300. The difference is the fixed cost of messages and log
rounds, which falls only as queues grow. So this topology reaches 60,000/s at a p99 of about 200 ms, and cannot also keep 50 ms on one machine. Going further
would take one log and one link per host instead of one per node.
