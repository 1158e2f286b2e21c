# 64 groups on separate machines

The machines and layouts are in [the performance page](../docs/performance-cluster.md). The hosts were shared, and each configuration ran
once, so differences under about 20% mean little. The first layout ran a33d5dd, and the second 8eba631. No product code changed between runs.

## Following the operations guide

On 35 server machines: the package with `apt-get install`, `cluster init`, the copies of the five files, `cluster up --host --create`, `cluster wait --all`
and psql. Then, under 2,000 transactions/s (verdict `pass`, nothing failed or unsent):

| Procedure | Result |
|---|---|
| `switchover`, `rebalance` | 0.1 s each |
| A data machine destroyed; `replace-member` for its 8 members, copy, `reload`, `start` | All recovered within 2 s of the start. Refused while the old node ran |
| `add-coordinator`, a query through it, `remove-coordinator` | As written |
| `backup` with that machine down, `sha256sum --check` | 7.1 million rows in 1.9 s |
| Rolling restart of 35 hosts, one every 2 s | 0.5 to 0.7 s per data host; the slowest transaction took 0.4 s. My script did not restart the replacement host, so `wait --all` correctly timed out from then on, and the last 11 hosts restarted with 8 standbys down |
| On the second layout, idle: `backup`, and `restore` into 32 groups | 36 million rows in 20 s and 37 s through a 2-core client; the restored data verified |

Not followed: the systemd commands (no systemd ran), Prometheus and Grafana, changing secrets, and the failure table's disk and power cases. Host names differed, and
`runuser` replaced `sudo`. The guide had three gaps, now fixed: `sudo` may be absent, the backup example failed because `snapshard` cannot create `/backups`,
and restarting a host without systemd was not described.

## Runs

Transfer latency in ms. "Closed" gives the connections. Starred runs were not merged: their stored data was not checked by run, and their latency is the worst client's.

| Coordinators x loops | Load | tps | p50 | p99 | Note |
|---|---|---|---|---|---|
| 8 x 8 | 10,000/s | 9,974 | 60 | 133 | |
| 8 x 8 | 60,000/s | 30,832 | 3,736 | 6,291 | 290,840 unsent; coordinators' tunnels at 0.86 cores |
| 8 x 8 | Closed, 4,096 | 32,733 | 193 | 688 | Busiest loop at 0.19 cores |
| 8 x 8 | Pipelined, closed, 4,096 * | 56,993 | 93 | 1,442 | Invalid: I restarted the coordinators in its last second |
| 8 x 2 | 2,000/s | 2,018 | 35 | 70 | A point read, three round trips, takes 7 |
| 8 x 2 | 10,000/s | 10,034 | 39 | 73 | |
| 8 x 2 | 10,000/s, one report a second | 9,987 | 43 | 84 | |
| 8 x 2 | Closed, 4,096 | 42,937 | 145 | 520 | |
| 8 x 2 | Pipelined, 20,000/s | 19,974 | 29 | 57 | |
| 8 x 2 | Pipelined, 60,000/s | 59,808 | 54 | 118 | |
| 8 x 2 | Pipelined, closed, 4,096 | 76,168 | 71 | 201 | |
| 32 x 1 | 10,000/s * | 9,942 | 70 | 199 | The first run after loading |
| 32 x 1 | 60,000/s, 4,800 connections * | 59,874 | 397 | 778 | Too few connections |
| 32 x 1 | Closed, 7,200 | 69,442 | 137 | 1,343 | |
| 32 x 1 | Pipelined, 60,000/s | 60,132 | 44 | 119 | |
| 32 x 1 | Pipelined, closed, 9,600 | 103,103 | 71 | 2,294 | 44 clients reconnected, without any fault; the slowest transaction took 12.7 s |
| 32 x 1 | 60,000/s, 300 s | 59,805 | 110 | 27,787 | 611 failed, 59,273 unsent |
| 32 x 1 | Load B, 60,000/s, 40 s | 59,911 | 158 | 860 | |
| 32 x 1 | 60,000/s, 85 s, three faults | 59,750 | 126 | 5,636 | 15,023 unsent. The manager machine that was cut off was a standby |
| 32 x 1 | Pipelined, 60,000/s, 75 s, three faults | 59,996 | 60 | 1,425 | p99 was 0.3 s before any fault, against 0.12 s eleven minutes earlier; unexplained |
| 32 x 1 | 60,000/s, 40 s, manager primary cut off | 58,197 | 315 | 13,894 | 61,575 unsent |

Two more attempts ended before they began, because `--start-at` had passed.

The scale-out table on the performance page has every complete run of that test. The clusters of 8, 16 and 32 groups ran at the same time on disjoint
machines of the second layout, and the 32-group one held the restored 36 million rows. A first round at 16 and 32 groups is invalid, since 3 of 6 and 11 of 12
clients missed `--start-at` (13,007 and 5,338 tps). The 64-group figure is from 17 minutes earlier. Without the manager's cores, the ratio per core is 53%, not 64%.

## What the runs showed

- **Packets bound the first layout, not cores.** Its coordinator machines were 60% idle with a saturated tunnel. Going from 8 loops to 2 alone raised the peak by 31%, and cut p99 at
  10,000/s from 133 to 73 ms. The default stays, since it was only measured behind this tunnel.
- **Wrong guess: the report causes the latency.** One report a second, in place of 33, saved 14 cores and no latency.
- **Wrong guess: four times the coordinators would give several times the throughput.** It gave 1.6 times. Latency rose, and with it the time for which hot rows are locked.
  At 60,000/s a begin took 7 to 10 ms, a commit 28 to 32 ms, and a flush 1 to 2 ms. A closed loop with uniform accounts would confirm the hot rows as the bound; it was not run.
- **Interactive retries can starve.** The 611 timeouts were mostly transfers, and most frequent on the two client machines that lost the most CPU to other tenants. That fits
  first-committer-wins on a hot row, where a slower client loses each time, but was not traced. Open.
- **Check who the primary is before a fault.** `manager-0` had handed over 1.5 s after the cluster's start, so the first failure run cut off a standby.
- `bench merge` streams all tables. Ten at once on two cores, over 36 million rows, did not finish in 80 s; one per machine did.
