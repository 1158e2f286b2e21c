# Measurements up to 0.5.0: performance on separate machines

The [wallet workload](../docs/benchmarking.md) on 64 groups of three replicas, 8 coordinators and 4 million accounts. Settings are the defaults: TLS to
clients and between hosts, and commits that wait for both standbys. The balance report repeats without a pause. Load is an open loop, all clients'
histograms are merged, and the reports' totals and the stored data were verified. The build is [a development one](tail-latency.md#the-final-run), with an outdated optimization profile.

Pipelined clients sustained 120,000 transactions/s, which 67159d07 did not. **No load had a p99 within 50 ms** on these machines, not even at 16,000/s.

## Machines

| Data | Managers | Coordinators | Remote clients |
|---|---|---|---|
| 12 x 8 cores, 16 nodes each | 3 x 8 cores | 8 x 8 cores | 8 x 4 cores |

They are virtual machines on shared hosts, with Debian 12 and 4 GiB per core. **The servers lost 9 to 59% of their CPU time to other tenants**, 18% at the median, and
the p99 follows the worst coordinator. [Quieter machines](reference-layout.md#the-figures) gave 67159d07 and an earlier build much lower figures.
All traffic passes through a tunnel in user space, so a round trip takes 1.2 ms at best and 5 ms or more under load. A log flush takes about 1.5 ms. Local clients run on their coordinator's machine.

## Transfer latency

A cell lists every run in order, in ms. Runs lasted 30 s, and alternated with those of 67159d07. † marks a run that left transactions unsent, and ‡ one that lacks a client machine's result.

| Load | Clients | Offered /s | p50 | p99 | p50 of 67159d07 | Its p99 |
|---|---|--:|---|---|---|---|
| `pipelined` | Remote | 16,000 | 41 | 105 | | |
| | | 30,000 | 45, 43 | 164, 121 | | |
| | | 60,000 | 37, 45 | 174, 274 | 48, 50‡ | 274, 147‡ |
| | | 120,000 | 57, 85 | 926, 1,458 | 88†, 1,147†‡ | 12,190†, 9,306†‡ |
| `read-committed` | Local | 60,000 | 97†, 94 | 3,473†, 1,278 | 231†, 393†‡ | 5,374†, 10,879†‡ |
| | Remote | 60,000 | 143† | 12,583† | 418† | 11,928† |
| `in-flight`, which is load B | Local | 60,000 | 117† | 3,899† | 61‡ | 205‡ |

67159d07 has no READ COMMITTED, and ran the load `interactive` instead. Load B's latency excludes the pause, and the transfers that met a conflict.
A program that only exchanges the messages of `pipelined` had, on its client machines, a p99 of 136 to 207 ms at 60,000/s. At 120,000/s it had 862 to 1,083 ms, and then 203 to 245 ms.

## Hot accounts

Pipelined, remote clients at 60,000/s.

| Load | p50 | p99 |
|---|---|---|
| `zipf`: all accounts drawn from Zipf 0.99 | 68, 110 | 238, 729 |
| `fees`: every transfer also credits one of 10 fee and one of 10 shared accounts | 100, 213† | 248, 3,998† |
| `merchant`: 10,000 more transfers/s into one account | 262†, 112 | 5,112†, 2,048 |
| The other transfers of `merchant` | 50, 48 | 270, 180 |

**Clients that time out can stop an overloaded `fees` load.** With 20,000 connections and a timeout of 3 s, hardly anything committed from its sixth second until it was ended 88 s later.

## Failures at peak

Pipelined, remote clients at 60,000/s, with the hosts in three zones. Each fault ran once, for 6 to 12 s. No transaction failed, and the stored data was verified.
The slowest transaction bounds the outage. The p99 has recovered once it stays within 1.5 times its earlier median for 3 s, and "no" means not within 5 s of the fault's end.
That median was 160 to 290 ms, and the hosts' other tenants also disturb the recovery times.

| Machine | Fault | Slowest transaction, s | On the other coordinators | p99 recovered after, s |
|---|---|--:|--:|--:|
| Data | Kill | 0.6 | | no |
| | Pause, of a host whose primaries had already left | 0.4 | | 0 |
| | Partition | 2.4 | | 2.5 |
| | 32 busy processes | 4.9 | | 5.5 |
| Manager primary | Kill | 0.5 | | 1.5 |
| | Pause | 1.5 | | 7.5 |
| | 32 busy processes | 0.8 | | 5.5 |
| Coordinator with 2,500 clients | Kill | 3.8 | | 4.5 |
| | Partition | 9.4 | 2.4 | no |
| | Partition, with `--spread` | 4.6 | | 4.5 |
| | 32 busy processes | 7.3 | 1.9 | no |
| Zone with the manager primary and two coordinators | Partition | 13.5 | 2.7 | no; 3.5 on the other coordinators |
| | Partition, with `--spread` | 11.9 | | 7.5 |

The clients of a silent coordinator first wait for their own timeout of 3 s, and again if they pick another lost one. Their 2,500 TLS logins then take one client machine 3 s or more.
With `--spread`, those clients are on all eight machines.

Beside the coordinator with busy processes, the others' median p99 was 143 ms, against 169 ms before. With interactive clients, which already overloaded these machines, it rose from 1.6 to 1.9 s.
Power losses, slow disks, delay, packet loss, a reseed and a backup were [measured on an earlier build](failures-at-peak.md#the-second-run).

![The transfer p99 of all clients across each fault](figures/faults-at-peak.svg)

## What bounds the figures

A pipelined transfer is five round trips and three flushes. On these machines a round trip grows with a host's packet rate and its CPU steal, and the round trips are [most of the latency](tail-latency.md#the-hops).

[Larger clusters](measurements-scale.md) and [an hour with one snapshot](measurements-hour.md) have their own pages.

## Commands

Install the cluster as in [operations](../docs/operations.md). Then, for the first row:

```sh
urls=$(snapshard cluster url --dir /etc/snapshard --passfile)   # Copy pgpass and server.crt to the client machines.
snapshard bench wallet --url "$urls" --load --accounts 4000000 --duration 0
# On each of the 8 client machines, with the same $start.
benchmarks/reference_load.py pipelined --rate 60000 --duration 30 --url "$urls" --machine-index $index \
  --start-at $start --output $(hostname).result
snapshard bench merge --url "$urls" --json *.result
```

For another row, pass its load and rate. For faults, add `--connections 2500 --threads 3 --response-timeout 3`, and pass the merged result and the faults' times to `benchmarks/analyze_faults.py`.
`benchmarks/sample_host.py` records each machine's CPU steal and stalls meanwhile.
