# Measurements up to 0.5.0: one hour with one snapshot

The [wallet workload](../docs/benchmarking.md) ran for an hour at **60,000 transactions/s on 40 million accounts**, while one report held its snapshot and summed all accounts, with pauses of 10 s.
This is one run of commit `904e18fb`, with default settings, three zones and 8,000 pipelined remote clients, on [these 31 machines](measurements-cluster.md#machines).
Other tenants took 25 of their 216 cores on average.

![Latency, CPU steal and memory in each minute](figures/hour.svg)

| | Result |
|---|---|
| Transactions | 216 million committed. None failed or stayed unsent, and the slowest took 0.85 s |
| Report | All 336 totals were right, and the regional totals never changed. The median scan took 0.72 s, and the slowest 3.4 s |
| Stored data | Every balance matched its ledger, and the 195 million stored entries and holds were exactly the acknowledged ones |
| Transfer latency | p50 25 ms, p99 79 ms. The p99 of a minute was 42 to 463 ms |
| Transfer p99 of the first and the last five minutes | **70 and 59 ms** |
| Kill of the manager primary, after 20 minutes | The slowest transaction took 0.34 s |
| Kill of a data machine's 16 nodes, 6 of them primaries, after 40 minutes | The slowest transaction took 0.53 s |
| RocksDB write stalls | None |

**Primaries moved without an injected fault.** No election timed out, but 91 data primaries and 3 manager primaries handed over because of slow round trips, and the data primaries later
returned. In the 5 s before those handovers, other tenants took on average 3 to 5 of the machine's 8 cores.

**The data primaries' memory did not level off**, because their row caches were still filling with new rows: 252 of 384 MiB at the end.
Every node stayed within its [budget](../docs/configuration.md), which for a data node was 512 MiB of caches and about 100 MiB more.

| Resident memory, MiB | Median after 1 minute | 30 minutes | 60 minutes | Largest after 60 minutes |
|---|--:|--:|--:|--:|
| Data primary | 80 | 219 | 347 | 453 |
| Data standby | 78 | 110 | 120 | 442 |
| Coordinator | 88 | 94 | 92 | 99 |
| Manager | 35 | 40 | 43 | 44 |

## Commands

Run `snapshard cluster init` as in [operations](../docs/operations.md), and copy its directory to every machine. `$clients` lists the 8 machines without a node. Then, on all machines within a minute:

```sh
benchmarks/scale/hour_run.py --dir cluster --host $(hostname) --client-hosts $clients --listen-host 0.0.0.0
```

It starts the nodes, loads the accounts, runs the load and the two faults, and verifies the data. It serves logs over HTTP without authentication, so use a private network.
The first client machine prints the verdict. There, `benchmarks/scale/analyze_hour.py results` prints [the plot's data](figures/hour.csv).
