# The baseline

The first version that ran the wallet from start to finish, before any tuning. The figures were
taken at commit `8c4e368`. Later versions are measured against it.

`benchmarks/compare_with_postgres.py --duration 15`: unmodified pgbench, 4 million accounts, the
report running, no TLS; Snapshard with 4 groups, 2 coordinators and 256 clients; PostgreSQL 15 with
two standbys (`ANY 1`) and 128 clients. The runs alternated on an otherwise idle 32-core AMD EPYC
virtual machine, whose host had other tenants.

| Run | tps | p99 ms | Transfer p99 ms | Server CPU us/tx | Manager primary / standbys | Data primaries / standbys | Coordinators |
|---|--:|--:|--:|--:|--:|--:|--:|
| Snapshard 1 | 8,666 | 58.5 | 65.4 | 1,200 | 32 / 26 | 622 / 110 | 410 |
| Snapshard 2 | 11,734 | 44.8 | 48.0 | 976 | 26 / 22 | 502 / 92 | 334 |
| Snapshard 3 | 17,469 | 35.1 | 38.4 | 744 | 21 / 18 | 368 / 74 | 263 |
| PostgreSQL 1 | 31,804 | 14.4 | 18.1 | 483 | | | |
| PostgreSQL 2 | 35,611 | 14.1 | 17.1 | 452 | | | |
| PostgreSQL 3 | 33,958 | 14.9 | 18.0 | 466 | | | |

No transaction failed, and no total was wrong. Loading took 2.8 to 3.4 s against 6.9 to 7.2 s. The
report took 470 to 530 ms against about 200 ms.

The baseline has a third of PostgreSQL's throughput. It is bound by latency and not by CPU: it used
10 to 13 of the 32 cores. Its throughput follows the time that the virtual CPUs waited for the host
(157, 111 and 39 s in the three runs), which points at the many thread wake-ups per transaction.

## Afterwards

Two things were learned about this version later. Its parser swapped `LIMIT` and `WITH TIES`, so the
statement query lacked its top-N; the wallet's keys are unique, so its results were right. And 256
clients were far from its best. Alternated with commit `732e0b7`, both with 1,024 clients and 8
pgbench threads for 12 s:

| | tps | Server CPU us/tx | Report ms | Load s |
|---|---|---|---|---|
| Baseline | 43,399, 49,781, 50,150 | 368, 329, 327 | 505, 501, 501 | 3.2, 3.1, 3.0 |
| `732e0b7` | 72,006, 88,253, 85,420 | 233, 202, 205 | 220, 207, 210 | 6.8, 6.0, 6.3 |

So the gain is 1.7 times at equal settings, and not the 7 times that the first table would suggest.
Loading became twice as slow.

## The final comparison

The baseline as marked (`62b404c`, 12 minutes of commits after `8c4e368`) against `848a092`, both driven by the latter's script, in three alternating
rounds on an otherwise idle 32-core virtual machine. Default settings and 4 million accounts. No transaction failed, and no total was wrong.

```sh
benchmarks/compare_with_postgres.py --binary B --only snapshard --duration 12 --threads 12 --snapshard-clients 1024 --sslmode disable
```

| `sslmode` | Version | tps | Server CPU us/tx | Transfer p99 ms | Report ms | Load s |
|---|---|---|---|---|---|---|
| `disable` | `62b404c` | 54,462, 47,737, 51,185 | 307, 333, 321 | 66, 70, 75 | 497, 532, 541 | 2.8, 3.2, 3.1 |
| `disable` | `848a092` | 101,866, 91,666, 92,819 | 163, 175, 176 | 56, 53, 60 | 51, 55, 55 | 1.4, 1.5, 1.5 |
| `require` | `62b404c` | 50,388, 40,178, 45,464 | 348, 401, 376 | 80, 82, 70 | 521, 549, 548 | 2.8, 3.3, 3.1 |
| `require` | `848a092` | 82,477, 76,017, 72,340 | 196, 212, 217 | 61, 69, 58 | 55, 57, 59 | 1.5, 1.5, 1.6 |

| Median us/tx, `disable` | Coordinators | Data primaries | Data standbys | Manager group |
|---|--:|--:|--:|--:|
| `62b404c` | 143 | 134 | 30 | 14 |
| `848a092` | 89 | 59 | 18 | 11 |

By the medians the total gain is **1.8 times the throughput at 55% of the CPU per transaction**, and 1.7 times with TLS. The report is ten times as fast,
and loading twice. The baseline was not run with 2,048 clients, where the final version is at its best. PostgreSQL gave 38,915 tps in the same
rounds, so with enough clients the baseline already had 1.3 times its throughput. [The manual](measurements-one-machine.md#against-postgresql) has all runs.
