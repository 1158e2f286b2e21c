# 64 groups on separate machines

Two series of runs; [another entry](cluster-figures-0.1.0.md) has the figures of the second.

The first series had two layouts, with clients on their own machines: 24 data machines of 8 cores with 8 coordinators, and 64 of 4 cores with
32 coordinators. The hosts were shared, and each configuration ran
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

Scale-out on the second layout gave 15,690 and 17,053 tps at 8 groups, 17,430 at 16, 40,334 at 32 and 69,442 at 64: 64% per core. The clusters of 8, 16 and 32 groups ran at the same time on disjoint
machines of the second layout, and the 32-group one held the restored 36 million rows. A first round at 16 and 32 groups is invalid, since 3 of 6 and 11 of 12
clients missed `--start-at` (13,007 and 5,338 tps). The 64-group figure is from 17 minutes earlier. Without the manager's cores, the ratio per core is 53%, not 64%.

## What the runs showed

- **Packets bound the first layout, not cores.** Its coordinator machines were 60% idle with a saturated tunnel. Going from 8 loops to 2 alone raised the peak by 31%, and cut p99 at
  10,000/s from 133 to 73 ms. The default stays, since it was only measured behind this tunnel.
- **Wrong guess: the report causes the latency.** One report a second, in place of 33, saved 14 cores and no latency.
- **Wrong guess: four times the coordinators would give several times the throughput.** It gave 1.6 times. Latency rose, and with it the time for which hot rows are locked.
  At 60,000/s a begin took 7 to 10 ms, a commit 28 to 32 ms, and a flush 1 to 2 ms. A closed loop with uniform accounts would confirm the hot rows as the bound; it was not run.
- **Interactive retries can starve.** The 611 timeouts were mostly transfers, and most frequent on the two client machines that lost the most CPU to other tenants. That fits
  first-committer-wins on a hot row, where a slower client loses each time, and was later [reproduced and fixed](hot-rows.md).
- **Check who the primary is before a fault.** `manager-0` had handed over 1.5 s after the cluster's start, so the first failure run cut off a standby.
- `bench merge` streams all tables. Ten at once on two cores, over 36 million rows, did not finish in 80 s; one per machine did.

## The second series

After [the changes to the protocol](round-trips.md), on 848a092. The round trip was 3 ms when idle, against 1 to 3 ms in the first series.

**The clients moved to the coordinators' machines.** A transaction takes 6.8 packets to its client and about 7 to other nodes, and one tunnel
carries about 80,000 a second. So 8 coordinators with remote clients cannot pass about 46,000/s there, whatever the server does. This is a change
of the test and no gain of the server: with remote clients the final code gave 37,373/s, and 36,976/s with 2 loops and one of eight client
processes missing. The first series gave 42,937/s on other machines. The two versions were not alternated with remote clients.

**Event loops**, in a closed loop, two rounds in alternation: 8 loops gave 52,410 and 49,520 tps, 4 gave 62,552 and 56,080, and 3 gave 64,151 and
58,236. Two gave 56,034 five minutes later, and one loop was saturated at 43,000 on the older code. The default stays at the number of cores, since
the clients and the tunnel took 2.5 of these machines' 8.

**Scale-out was measured again on machines that it saturates** (e5dfb57). The first test's cores were mostly idle, so it measured latency. With one
core per data machine the ratio at 64 groups is 84%; the 64% of the first series is of another layout, so the two do not show a gain. Pipelined
clients scale worse (61%), probably because their requests share packets at 8 groups and not at 64. The first run at 16, 64 and 256 groups is
invalid, since most clients started before the table existed.

At 256 groups, the two candidates against the cost of deltas are one feed per primary from the manager, and sending a link only the last few
milliseconds in the hope that another coordinator has sent the rest. Neither was built: the hot accounts bound that run first, and uniform ones
gave only a third more.

**What would meet 50 ms.** The p99 is a transfer that conflicts: it waits for the holder, fails, and runs again, so it takes about 2.5 times
the 7 round trips and 2 flushes. That needs a round trip under about 2.5 ms at full load. These machines have 14.
