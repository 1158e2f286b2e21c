# Measurements up to 0.5.0: performance on hundreds of machines

256 groups on 484 machines committed **423,000 to 697,000 transactions/s** in a closed loop. **No run at that size had a p99 under 0.3 s**, and in three of five runs some transactions took over 10 s.

The load is the [wallet workload](../docs/benchmarking.md) with pipelined clients, which run on their coordinator's machine. Each group has 62,500 accounts, about 16 of them hot.
The report repeats without a pause, and its totals were right. The stored data was verified at 64 groups, but not at 256.
Each run lasted 12 s, on commit 199dcb04 with an outdated optimization profile. Settings are the defaults, except that `event_loop_count` is 2.

| Groups | Machines | Data | Coordinators | Managers | Loading and merging |
|--:|--:|---|---|---|---|
| 64 | 124 | 96 x 2 cores, two nodes each | 24 x 4 cores | 3 x 8 cores | 1 x 4 cores |
| 256 | 484 | 384 x 2 cores, two nodes each | 96 x 4 cores | 3 x 8 cores | 1 x 4 cores |

They are virtual machines on shared hosts, and some lost over half of their CPU to other tenants. Their traffic passes through a tunnel in user space, which uses their own cores.
An idle round trip takes 2 ms.

## Scale

![Closed-loop throughput against machines](figures/scale-machines.svg)

Each row is one run. A coordinator had no load if its clients did not log in before the start.

| Groups | Coordinators with load | Connections of each | Offered /s | Committed /s | Transfer p50, ms | p99, ms | Manager's loop, % busy |
|--:|--:|--:|---|---|--:|--:|--:|
| 64 | 24 | 800 | Closed loop | 293,758 | 68 | 311 | 63 |
| 64 | 21 | 1,600 | Closed loop | 308,331 | 112 | 348 | 58 |
| 64 | 21 | 1,600 | Closed loop | 331,091 | 105 | 319 | 67 |
| 256 | 96 | 800 | Closed loop | 606,308 | 104 | 1,835 | 72 |
| 256 | 74 | 1,600 | Closed loop | 697,400 | 164 | 1,540 | 70 |
| 256 | 80 | 1,600 | 333,333 | 333,507 | 50 | 348 | 51 |
| 256 | 92 | 1,200 | Closed loop | 423,275 | 164 | 7,012 | 79 |
| 256 | 92 | 1,200 | 575,000 | 558,425, with 2.6% unsent | 110 | 7,340 | 66 |

With 800 connections, throughput per core at 256 groups is 55% of that at 64. The cause of the slow transactions [is unknown](manager-fan-out.md#on-separate-machines).

## Failures

One verified run of 65 s on 484 machines, on [an earlier development build](thousand-machines.md#machines-and-builds), with one loop and 1,000 connections per coordinator. It offered 395,833/s, because one of the 96 clients did not start.

| Destroyed | Thousands committed in each second from the fault |
|---|---|
| The manager's primary | 153, 0, 571, 662, 526, 421, 402 |
| Then 49 data machines, with one member each of 98 groups | 299, 244, 583, 458, 397 |

No transaction failed. The transfer p99 was 2.9 s, the slowest took 12.7 s, and 0.2% stayed unsent: some clients never cleared their backlog.

## Commands

Run `snapshard cluster init` as in [operations](../docs/operations.md), and copy its directory to every machine. `$control` is the machine without a node.

```sh
run="benchmarks/scale/scale_run.py --dir cluster --host $(hostname) --control-host $control --accounts 16000000"
$run serve &    # On every machine.
$run load       # On the control machine.
# On the control machine and all coordinators' machines. A step is NAME-RATE, and the rate 0 is a closed loop.
$run run --duration 12 --bench-options="--pipeline --hot-accounts 4000" --steps open-400000 closed-0
$run verify     # On the control machine, as is `collect`, which saves the logs.
```

`results/STEP.json` has the [merged result](../docs/benchmarking.md#json), and under `hosts` the median and maximum CPU time and packet rates of each role.
