# Measurements up to 0.5.0: performance on one machine

[Separate machines](measurements-cluster.md) and [SQL statements](../docs/query-execution.md) have their own
pages, and [benchmarking](../docs/benchmarking.md) describes the tools.

Unless stated otherwise, figures are with default settings, flushes on, three replicas, 4 groups, 2 coordinators,
4 million accounts, no client TLS, the balance report repeating, and every check passing. The machine is an otherwise idle virtual
machine with 32 AMD EPYC cores, 125 GiB and one virtual disk, which also runs the clients over loopback. Its host has other
tenants, so throughput varies by 10 to 30% between runs. A cell lists every run in order, and a bold figure is the median.

**Only the first three sections measure this release.** All later sections are from commits before `45c4b11`, and have not been repeated.
Their comparisons with pgbench's wallet and the manager's figures are from `848a092`. `67159d07` had 11 to 14% less throughput than `45c4b11`.

## The wallet with TLS

The transfer p99 was within 50 ms in all three runs at **100,000/s** from pipelined clients, and at **80,000/s** from interactive ones. The latter is 2.6 times PostgreSQL's closed loop.
[On another machine](#on-another-machine) and for 8 s, interactive clients stayed within 50 ms only up to **70,000/s**, and pipelined ones did not always at 100,000/s.
Runs of 4 s do not show that a rate holds for minutes: two runs of 55 s of `904e18fb` at 100,000/s had a p99 of 57 and 61 ms.
One client's median transfer takes 7% longer than on PostgreSQL, while the nodes busy-poll on 10 cores. At 70,000/s, 39% fewer reports complete than on `67159d07`.

`92d182d0` alternated with `67159d07`, each built with its committed optimization profile, and with PostgreSQL 15, whose two standbys were synchronous.
Each got a new server with 1 million accounts and the load generator of `92d182d0`, and ran the rows in this order.

```sh
run_wallet() { snapshard bench wallet --url "$urls" --accounts 1000000 "$@"; }    # With sslmode=require.
run_wallet --load --duration 0
run_wallet --connections 1 --threads 1 --warmup 1 --duration 2 --report none
run_wallet --rate $rate --connections 1000 --threads 10 --warmup 1 --duration 4
run_wallet --rate $rate --connections 2000 --threads 10 --warmup 1 --duration 4 --pipeline
run_wallet --rate 30000 --connections 16800 --threads 10 --warmup 2 --duration 4 --profile B
```

| | 67159d07 | 92d182d0 | PostgreSQL |
|---|---|---|---|
| One client: transfer p50, ms | 2.21, 2.08, 2.46 | 1.62, 1.39, 1.38 | 1.34, 1.30, 1.25 |
| Interactive, 70,000/s: transfer p99, ms | 46, 29, 49 | 33, 34, 32 | |
| Interactive, 80,000/s; the first run of `67159d07` reached only 74,580/s | 344, 31, 130 | 31, 36, 46 | |
| Pipelined, 90,000/s | 71, 100, 190 | 19, 27, 22 | |
| Pipelined, 100,000/s | 96, 87, 42 | 21, 23, 34 | |
| Pipelined, 110,000/s; the first run of `67159d07` reached only 108,388/s | 130, 76, 55 | 27, 24, 80 | |
| Load B, 30,000/s with 11,000 in flight, excluding the pause | 28, 28, 35 | 28, 21, 33 | |
| Reports completed in the runs at 70,000/s | 190, 222, 187 | 108, 115, 116 | |
| Closed loop with 128 connections, thousand transactions/s | | | 29.2, 31.0, 30.8 |

On another new cluster, `92d182d0` ran the interactive and the pipelined command without `--rate`, at both isolation levels. The second run began with SERIALIZABLE.

| Closed loop, transactions/s | Default | `--isolation serializable` | Cost, % |
|---|---|---|---|
| Interactive | 91,139, **85,951**, 84,146 | 82,768, **79,752**, 79,493 | 9, 7, 6 |
| Pipelined | 136,966, **135,842**, 133,774 | **117,032**, 118,772, 109,600 | 15, 13, 18 |

While a coordinator's only active client sends statements back to back, the nodes of its host [busy-poll](waiting-policy.md) instead of sleeping. That explains the 10 cores.
Its data nodes and managers also poll while an interactive transaction holds a row with three or more waiters. They stop polling when more than 3/4 of the host's cores are in use.

### On another machine

`f03c3fc4`, with the optimization profile of `92d182d0`, ran three times on another machine of the same type. Every run committed the offered rate. `67159d07` did not run beside it.

```sh
benchmarks/fixed_rates.py build/release/snapshard --accounts 1000000 --warmup 1 --duration 8 --interactive 60000 70000 80000 --pipelined 100000
```

| | Transfer p99, ms | Reports completed |
|---|---|---|
| Interactive, 60,000/s | 29, 29, 28 | 219, 223, 233 |
| Interactive, 70,000/s | 33, 31, 30 | 187, 190, 196 |
| Interactive, 80,000/s | 75, 68, 68 | 157, 158, 159 |
| Pipelined, 100,000/s | 50, 62, 32 | 118, 120, 145 |

In one closed loop of 2 s each, PostgreSQL had 27,801/s there with interactive clients, and 38,471/s with pipelined ones. 70,000/s is 2.5 times the former.

## Payments and TPC-C

Within 50 ms, Snapshard carries **1.0 to 1.2 times** PostgreSQL's rate on `payments`. On the workload that is derived from TPC-C, it is slower: **0.76 times** in a closed loop.
[Benchmarking](../docs/benchmarking.md#payments-and-tpc-c) has the workloads and their commands. Here they had `--duration 3 --first-percent 85 --step 10`, and TPC-C had `--warmup 1`.
These are three alternating searches at `4780dfa8`, with TLS, and with commits that wait for both standbys.

| Workload | System | Closed loop, transactions/s | Its server us per transaction | Highest rate within 50 ms | There, p99 of a payment or a new order, ms |
|---|---|---|---|---|---|
| `payments`, 1 million wallets | Snapshard | 38,540, **36,385**, 34,205 | 429, 455, 497 | **28,905**, 27,289, 29,074 | 49, 43, 46 |
| | PostgreSQL | 27,246, **27,711**, 27,842 | 662, 655, 668 | At least 23,159, **23,554**, 23,666 | 29, 29, 30 |
| `tpcc`, 24 warehouses | Snapshard | 5,201, **6,039**, 6,634 | 2,905, 2,400, 2,170 | 3,901, **3,925**, 4,975 | 34, 35, 29 |
| | PostgreSQL | 3,547, **7,963**, 8,212 | 3,209, 2,046, 1,995 | 532, at least 6,768, 411 | 49, 43, 11 |

On `payments`, PostgreSQL sustained the first rate of each search, so its highest lies between that and its closed loop. Snapshard did so in its third search.
In two of its TPC-C searches, PostgreSQL's p99 stayed above 50 ms down to a quarter of its throughput, for an unknown reason. Those two rates are no basis for a ratio.
[The journal](payments-and-tpcc.md) has what bounds both workloads.

The same searches with more groups, at `0e6fe2ae`, ran on a machine whose host withheld up to 6 cores. There Snapshard carried **at most 0.6 to 0.9 times** PostgreSQL's rate on `payments`.
TPC-C finished only two rounds, and PostgreSQL's p99 again stayed above 50 ms at low rates.

| Workload | System | Closed loop, transactions/s | Highest rate within 50 ms |
|---|---|---|---|
| `payments` | Snapshard, `--groups 8` | 34,555, 22,315, 28,692 | 19,005, 16,736, 10,042 |
| | PostgreSQL | 25,289, 21,823, 19,557 | At least 21,496, 18,549, 16,624 |
| `tpcc` | Snapshard, `--groups 12` | 7,057, 5,217 | 5,293, 3,912 |
| | PostgreSQL | 3,945, 7,981 | 592, 1,197 |

## This release against 67159d07

With fee accounts, this release has **14 times** the throughput of `67159d07`. The other closed loops gain 6 to 10%.
These commits precede those of the first section, which has the current latencies.

This release and `67159d07` ran in alternation, three times, with 1 million accounts and this release's load generator.
The runs of 8 s are from `cd8a4a4e`, on a second such machine. The others are from `271f6e3e`, which precedes stored functions;
PostgreSQL 15 ran between them, with `shared_buffers = 2GB` and commits that wait for both of its standbys.

### Closed loop

The four cases ran in this order on one new cluster.

```sh
run_wallet() { snapshard bench wallet --url "$urls" --accounts 1000000 --warmup 1 "$@"; }
run_wallet --connections 256 --threads 8 --duration 5 --load
run_wallet --connections 1 --threads 1 --duration 2 --report none
run_wallet --connections 256 --threads 8 --duration 5 --pipeline --zipf 0.99
run_wallet --connections 256 --threads 8 --duration 5 --pipeline --fee-accounts 10 --shared-accounts 10
```

| | 67159d07 | This release | PostgreSQL |
|---|---|---|---|
| Interactive, transactions/s | **47,230**, 44,982, 47,451 | **51,777**, 49,813, 53,491 | **29,387**, 29,102, 30,205 |
| Its transfer p99, ms | 17.9, 18.7, 17.7 | 16.0, 16.6, 16.9 | 29.4, 31.2, 30.7 |
| With `--connections 128`, transactions/s | | | **29,845**, 29,018, 30,930 |
| Its transfer p99, ms | | | 14.1, 15.0, 14.1 |
| One client: transfer p50, ms | **2.27**, 2.37, 2.14 | 2.17, **2.14**, 2.08 | **1.36**, 1.47, 1.22 |
| One client: balance read p50, ms | 0.24, 0.25, 0.23 | 0.24, 0.23, 0.22 | 0.11, 0.10, 0.09 |
| Pipelined with Zipf accounts, transactions/s | 49,481, **49,530**, 50,297 | 51,647, **52,564**, 53,087 | |
| Its transfer p99, ms | 16.1, 16.9, 15.9 | 15.5, 15.4, 15.2 | |
| Pipelined with fee and shared accounts, transactions/s | **3,172**, 1,919, 3,515 | **44,452**, 43,863, 45,302 | |
| Its transfer p99, ms | 975, 1,622, 901 | 18.7, 20.7, 22.0 | |

### Open loop with TLS

Each kind of client got a new cluster, and URLs with `sslmode=require`. The rates ran in ascending order. The series of 3 s stopped once the transfer p99
exceeded 50 ms, so its third run of each version omits 100,000/s. Neither series shows that a rate holds for minutes.

```sh
run_wallet --rate $rate --connections 1000 --threads 10 --duration 3             # Add --load at the first rate.
run_wallet --rate $rate --connections 2000 --threads 10 --duration 3 --pipeline
```

The series of 8 s uses `--warmup 2 --duration 8`, after a separate `--load --duration 0`. Server CPU is that of all nodes during the whole command,
including connection setup, the report and the checks, divided by the offered transactions.

| Clients, duration, this release's commit | Offered transactions/s | 67159d07: transfer p50, ms | p99, ms | Server us per transaction | This release: p50, ms | p99, ms | Server us per transaction |
|---|--:|---|---|---|---|---|---|
| Interactive, 3 s, `271f6e3e` | 40,000 | 10.6, 10.9, 10.0 | 21, 22, 21 | | 8.6, 9.5, 8.6 | 16, 19, 17 | |
| | 60,000 | 14.7, 18.7, 13.7 | 32, 43, 32 | | 11.3, 12.8, 11.0 | 25, 26, 24 | |
| | 80,000 | 76, 213, 127 | 130, 389, 238 | | 16.1, 19.5, 15.6 | 52, 59, 56 | |
| Interactive, 8 s, `cd8a4a4e` | 70,000 | 22.3, 18.9, 14.6 | 217.1, 43.5, 37.4 | 255, 261, 263 | 13.2, 13.2, 12.4 | 28.9, 29.4, 33.3 | 245, 248, 250 |
| Pipelined, 3 s, `271f6e3e` | 60,000 | 8.0, 8.3, 7.7 | 24, 23, 20 | | 7.4, 7.6, 7.3 | 19, 20, 23 | |
| | 80,000 | 9.1, 9.9, 9.0 | 34, 39, 56 | | 8.2, 8.8, 8.3 | 32, 29, 84 | |
| | 100,000 | 12.7, 13.6 | 73, 63 | | 11.0, 34.3 | 112, 252 | |
| Pipelined, 8 s, `cd8a4a4e` | 80,000 | 9.6, 8.1, 8.2 | 33.3, 38.4, 22.8 | 225, 224, 228 | 9.9, 8.1, 7.6 | 23.3, 26.9, 17.7 | 205, 206, 207 |
| | 90,000 | 8.7, 9.3, 10.0 | 35.8, 86.0, 147.5 | 209, 200, 200 | 7.9, 8.6, 8.2 | 30.5, 45.6, 71.7 | 189, 192, 189 |
| | 100,000 | 12.9, 9.3, 10.6 | 221.2, 63.5, 84.0 | 186, 185, 185 | 9.7, 11.9, 10.2 | 98.3, 98.3, 98.3 | 167, 171, 175 |

Every step committed the offered rate, except that `67159d07` reached 72,787 and 77,971/s in the last two interactive runs at 80,000/s.
Neither version stays within 50 ms at 100,000/s. There, this release's p99 is the higher one in four of five pairs of runs, but the ranges overlap
(98 to 252 ms against 63 to 221), so the runs neither establish nor exclude a regression. At every lower rate its median p99 is lower.
Its median server CPU per transaction is 5 to 8% lower.

## The highest rate within 50 ms

Open loop, interactive clients with TLS, and commits that wait for both standbys, in two alternating rounds of 5 s per rate. This section is from `3dc03d1`.

```sh
benchmarks/sustained_rate.py --rounds 1 --warmup 1 --duration 5 --first-percent 85 build/release/snapshard
```

| | Transactions/s | Transfer p99, ms | One client: transfer p50, ms | Balance read p50, ms |
|---|---|---|---|---|
| Snapshard | At least 71,859, 77,468 | 33, 35 | 1.82, 1.60 | 0.23, 0.20 |
| Snapshard 0.1.0, which waits for one standby (`--first-percent 75 --step 10`) | 42,972, 36,974 | 44, 43 | 1.77, 1.68 | 0.24, 0.22 |
| PostgreSQL, closed loop at any latency | 27,755, 30,272 | | | |
| PostgreSQL, one open-loop run on another such machine | 26,000 | 29 | 1.29 | 0.14 |

That is **2.6 times** PostgreSQL's peak. Higher rates were not tried; Snapshard's closed loop gave 84,500 and 91,100. In those two rounds PostgreSQL's open loop had a p99 of 88 ms or
more at every rate down to 11,000/s, for an unknown reason, so its peak is the basis of the comparison. Over 52 s at 70,000/s, Snapshard's transfer p50 was 13 ms and its p99 33 ms.

Where a group's members share a machine, a busy log flushes at most every 3 ms. That halves the p99, and costs 128 clients in a closed loop an eighth of their
throughput ([details](one-machine-tail.md)).

## Against PostgreSQL

Unmodified pgbench with prepared statements, 12 measured seconds after 5 of warm-up. PostgreSQL has two standbys (`ANY 1`).
All configurations ran in alternation, three times, except that the later series had 8 s of warm-up and no PostgreSQL beside it.
Server CPU includes the standbys and the report.

```sh
benchmarks/compare_with_postgres.py --duration 12 --sslmode disable --only snapshard --snapshard-clients 2048 --threads 12
benchmarks/compare_with_postgres.py --duration 12 --sslmode disable --only postgres --postgres-clients 128
```

| `sslmode` | System | Clients | tps | Server us per transaction | Transfer p99, ms | Report, ms |
|---|---|--:|---|---|---|---|
| `disable` | Snapshard | 1,024 | 101,866, 91,666, **92,819** | 163, **175**, 176 | 56, 53, 60 | 51, 55, 55 |
| | Snapshard | 2,048 | 99,974, **104,693**, 105,864 | 155, 149, **153** | 162, 111, 129 | 32, 31, 34 |
| | Snapshard, in a later series | 3,072 | 105,850, 112,779, **107,016** | 149, 141, **146** | 194, 165, 175 | 31, 31, 32 |
| | PostgreSQL | 128 | 38,472, 39,572, **38,915** | 451, 438, **446** | 13, 14, 14 | 208, 208, 210 |
| | PostgreSQL | 256 | 41,284, 33,445, **38,546** | 442, 505, **466** | 29, 35, 30 | 259, 251, 255 |
| `require` | Snapshard | 1,024 | 82,477, **76,017**, 72,340 | 196, **212**, 217 | 61, 69, 58 | 55, 57, 59 |
| | Snapshard | 2,048 | 84,140, **79,157**, 77,556 | 185, **194**, 194 | 142, 181, 128 | 40, 42, 44 |
| | PostgreSQL | 128 | 34,006, **31,880**, 31,085 | 529, **550**, 564 | 14, 17, 16 | 205, 208, 212 |
| | PostgreSQL | 256 | 35,344, **32,901**, 31,365 | 525, **560**, 578 | 31, 33, 34 | 239, 246, 251 |

Snapshard needs more clients for its throughput, and its transfer p99 is 4 to 9 times that of PostgreSQL with 128 clients. Client TLS costs it 18 to 24%
of the throughput, and PostgreSQL 15 to 18%. [The roofline](roofline.md) explains what bounds the CPU time.

| Median us per transaction | Coordinators | Data primaries, with the report | Data standbys | Manager group |
|---|--:|--:|--:|--:|
| `disable`, 1,024 clients | 89 | 59 | 18 | 11 |
| `disable`, 2,048 clients | 82 | 47 | 14 | 9 |
| `require`, 1,024 clients | 115 | 66 | 19 | 11 |
| `require`, 2,048 clients | 108 | 57 | 18 | 9 |

## Other client paths

Three alternating runs. The protocols ran the commands above with `--warmup 3 --duration 6`, and 1,024 and 128 clients.
The other rows are one psql or pgbench client on an idle cluster, without the report. `benchmarks/client_paths.py`
and `benchmarks/bulk_loads.py` time similar cases.

| Path | Snapshard | PostgreSQL |
|---|---|---|
| `--protocol extended`, tps | 72,310, **79,605**, 94,358 | 22,108, **23,141**, 27,340 |
| `--protocol simple`, tps | 78,732, **87,778**, 96,906 | 27,052, **27,730**, 31,694 |
| One client, the wallet mix (`pgbench -M prepared -T 4`), tps | 901, **1,019**, 1,049 | 1,160, 920, **1,140** |
| One client, a balance read, us | 220, **199**, 196 | **147**, 152, 140 |
| Connect and read (`pgbench -C -T 3`), ms | 5.9, **5.9**, 5.2 | **10.4**, 13.3, 9.9 |
| The same with TLS, ms | 16.5, **16.0**, 12.6 | **15.9**, 19.1, 15.2 |
| `\copy` of 4 million rows, s | 1.75, **1.68**, 1.58 | 5.86, **5.68**, 5.18 |
| `SELECT sum(balance), count(*) FROM accounts` (median of five), ms | 34, 37, **36** | 121, 157, **123** |
| The same with `GROUP BY region`, ms | **58**, 59, 55 | 210, 252, **233** |
| `SELECT * FROM accounts LIMIT 1000000`, s | **0.52**, 0.56, 0.43 | **0.62**, 0.95, 0.61 |
| `COPY TO` of 4 million rows (`bulk_loads.py --filter 'bigint$'`), s | 0.63, 0.77, **0.71** | 1.59, **1.66**, 1.71 |
| `CREATE INDEX` on 4 million rows (the same), s | **1.75**, 2.01, 1.75 | 1.34, 1.30, **1.31** |

`CREATE INDEX` and a single client are slower than on PostgreSQL. Each statement makes a hop to a data node, and each
commit takes [three flushes in sequence](manager-flushes.md) in this release.

## Latency against load, and overload

![Latency and throughput against offered load](figures/latency-one-machine.svg)

```sh
benchmarks/sweep_load.py --rates 30000 60000 100000 160000 360000 720000 --connections 6000 --threads 8 --warmup 1 --duration 3 --rounds 2
```

| Clients; two sweeps of 3 s per rate | Transfer p99 at 60,000/s, ms | Peak tps | Goodput at 360,000/s | At 720,000/s |
|---|---|---|---|---|
| Interactive | 106, 60 | 115,645, 125,151 | 97, 95% | 100, 93% |
| Pipelined | 40, 49 | 166,078, 169,586 | 100, 100% | 92, 94% |

At any rate the coordinators together had 110 to 144 MiB, and the other nodes 0.8 to 1.3 GiB. With two single-loop coordinators and 2 groups on 11 cores of a
shared machine, goodput at twice the peak was only 83 to 93% for interactive clients and 71 to 84% for pipelined ones, in three runs
([details](admission-control.md)). One run of load B at 60,000/s on 30,000 connections gave 59,600 tps, with 22,527 in flight
and a transfer p99 of 182 ms beyond the pause.

## One hot account

The commits of [whole transactions](../docs/clients.md#transactions-and-retries) on one row overlap: on [separate machines](measurements-cluster.md#hot-accounts), one account takes
10,000 transfers/s in this release. An interactive transaction keeps its lock until it has committed, so one row's maximum is then about one over a transfer's latency.

Interactive clients, from `snapshard bench wallet --connections 1000 --rate 60000` with the options shown:

| Options | Result |
|---|---|
| None | Transfer p99 60, 49, **50** ms |
| `--merchant-rate 50`, alternating with the above | Other transfers' p99 45, 49, **48** ms |
| `--merchant-rate 5000` | **158**, 135, 162 merchant transfers/s |
| The same with `--merchant-connections 256` | 180/s |
| A merchant without other load | 618/s |

These runs predate overlapping commits and the current lock queues, and have not been repeated ([details](hot-rows.md)).

## 203 processes

```sh
snapshard cluster up --dir D --groups 64 --coordinators 8
snapshard bench wallet --url "$urls" --accounts 4000000 --threads 4 --warmup 2 --duration 4 --connections 5000
```

| Options | tps | Transfer p99, ms |
|---|---|---|
| `--connections 2048` | **59,092**, 52,404, 61,558 | 135, 152, 128 |
| `--connections 5000` | 64,222, 57,062, **63,375** | 463, 541, 467 |
| `--connections 5000 --rate 60000` | 60,202, 57,436, **59,916** | 238, 647, 213 |
| `--connections 2048 --pipeline` | 88,096, 83,442, **86,407** | 65, 72, 65 |

The cores are the bound, because few messages share a batch ([details](full-topology-on-one-machine.md)).

## Data larger than memory

`benchmarks/larger_than_memory.py --rounds 3 --duration 15`, with 32 MiB of cache per node, on two otherwise idle virtual machines of **8 cores**.
The runs with 4 million accounts did not alternate with the others.

| tps | First machine | Second machine |
|---|---|---|
| 4 million accounts, default cache; median and range of six runs | 11,900 (8,700 to 15,200) | 8,900 (7,600 to 10,000) |
| 40 million, in the kernel's page cache | 10,100, 8,600, **9,600** (81%) | **7,500**, 6,500, 8,900 (83%) |
| 40 million, read from disk | **7,000**, 6,700, 7,800 (59%) | **5,800**, 6,700, 5,800 (65%) |

From disk, a report took 5 to 19 s. A disk read blocks no other transaction: on average at most 0.001 event loops were in a disk wait
([details](larger-than-memory.md)).

## The manager alone

Eight proxies hold 20,000 transactions in flight, while `--clients` concurrent requests begin and commit others through the replicated, flushed log.

```sh
ninja -C build/release manager_benchmark
snapshard cluster init --dir D --hosts 127.0.0.1 --groups 1 --coordinators 8 && snapshard cluster prepare --dir D
for index in 0 1 2; do snapshard cluster start --dir D manager-$index; done
build/release/manager_benchmark --config D/cluster.toml --duration 4
```

| `--clients` | Million transactions/s |
|---|---|
| 16,000 (default) | 2.61, **2.76**, 2.80 |
| 128,000 | 3.79, **3.99**, 4.27 |

[The journal](manager-throughput.md) explains the bound.
