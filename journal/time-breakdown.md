# Where the time goes at full size

A transfer's median is 2.5 to 2.7 times the limit of these machines, and most of it is waiting for round trips. At that load, no role used more than 60% of its CPU.

546ebd7e ran the pipelined wallet at 60,000/s with the report repeating, on the [reference layout](measurements-cluster.md#machines): 64 groups of three,
3 managers, 8 coordinators and 4 million accounts on 31 virtual machines (AMD EPYC, 216 cores). The build had the compiler profile, and the settings were the defaults.
The machines share their hosts with other tenants, and their traffic passes through a tunnel that uses their own cores. They were much quieter than those of the
manual's figures, so the two do not compare builds.

Runs lasted 30 s. No transaction failed or stayed unsent, and no node crashed. `bench merge` verified every run's reports and stored data, and `cluster verify` the 192 replicas.

## The table

Times are in ms. Three values are the three main runs in order; every other load ran once. Percentages of a machine are the means of those three runs.

| | Limit | p50 | p90 | p99 | Maximum | Where the time goes |
|---|--:|---|---|---|---|---|
| **Requests at 60,000/s** | | | | | | |
| Transfer, at the client | 9.9 | 27, 25, 25 | 44, 37, 34 | 70, 62, 52 | 224, 204, 192 | The mean write takes 26: round trips 63%, flushes 6%, computing 2%, row locks 1%, and 28% not separated |
| Balance read, at the client | 7.6 | 15, 14, 14 | | 51, 47, 36 | 112, 134, 94 | Means: snapshot 5.9, statement 6.2, the client's round trip 3.7 |
| Begin | 3.6 | 5.7, 5.8, 5.8 | 12, 11, 11 | 20, 19, 17 | Under 68 | Only reads wait for it. A write spends 0.1, and 0.6 to 1.3 in the slowest 1% |
| Execute: any statement, `COMMIT` included | | 4.3, 4.2, 4.2 | 15, 15, 15 | 31, 29, 29 | Under 269 | A write spends 11 to 13, and 18 to 30 in the slowest 1%. That includes most of its early prepare |
| Row locks | 0 | | | | | A write spends 0.3, and **13 to 14 in the slowest 1%** |
| Prepare, after `COMMIT` | 0 | | | | | A write spends 0.8 to 1.2, and 3.1 to 5.4 in the slowest 1% |
| Commit: that prepare and the decision | 3.9 | 9.9, 10, 10 | 16, 16, 16 | 32, 31, 30 | Under 135 | The decision takes 9.0 to 9.5, and 11 to 12 in the slowest 1% |
| Report, at the client | 14 | 93, 81, 70 | | 193, 126, 124 | 204, 134, 150 | 33 at the median beside 2,000/s |
| **Time until this part had finished** | **Limit** | **Half** | **90%** | | **All** | |
| Groups of a report, from the first scan | 2.5 | 36 | 39 | | 50 | Medians of 26 reports; the slowest took 76, 80 and 90. A group computes for 3.7, waits 2.6 for a core, and otherwise sleeps between bursts |
| Rows of the initial load | 570 | 800 | 1,200 | | 1,300 | Each `COPY` writes to all groups, so they finish together |
| **CPU time of the machines** | | **Computing** | **Sending** | **Disk** | **Steal** | **Idle** |
| Data | | 17% | 24% | 10% | 8% | 44%, a third of it with a flush pending |
| Managers | | 6% | 18% | 3% | 1% | 77% |
| Coordinators | | 17% | 28% | 0% | 8% | 50% |
| **Transfers under other loads** | **Limit** | **p50** | **p90** | **p99** | **Maximum** | |
| 2,000/s, for 15 s | 9.9 | 19 | 25 | 31 | 48 | Writes wait 5.7 for a snapshot at this rate |
| 60,000/s, one report a second | 9.9 | 24 | 33 | 51 | 114 | The run that timed the report's groups |
| 60,000/s, `interactive` | | 61 | 98 | 201 | 686 | Row locks take 85 in the slowest 1%. 33,039 retries |
| 120,000/s | 9.9 | 27 | 36 | 53 | 161 | Row locks take 23 in the slowest 1% |
| Closed loop, 16,000 connections: **320,498/s** | | 55 | 70 | 89 | 190 | Admission queue 17. Coordinators are 28% idle, and data machines 35% |
| Closed loop, 48,000 connections: 287,120/s | | 170 | 209 | 283 | 1,481 | Admission queue 129. Eight handovers |
| `zipf`, 60,000/s | 9.9 | 27 | 39 | 54 | 120 | Row locks take 4.2, and 24 in the slowest 1% |
| `zipf`, 120,000/s | 9.9 | 39 | 74 | 201 | 476 | Row locks take 43 and the decision 42 in the slowest 1% |
| `fees`, 60,000/s | 9.9 | 42 | 60 | 103 | 582 | Row locks take 10, and 45 in the slowest 1%. Five handovers |
| `fees`, 120,000/s | 9.9 | 126 | 524 | **2,261** | 2,554 | Row locks take 35 and the decision 44; 293 and 140 in the slowest 1%. Two handovers |

## How it was counted

- **The limit** is the protocol's sequence at the idle machines' medians. A TCP round trip took 1.75 to 1.99 ms, by the pair of roles, and a direct write of 4 KB with its flush 0.17 ms.
  A transfer has five round trips and three flushes, a read four round trips, a begin two, and a decision two with two flushes. The shortest round trips, of 1.0 to 1.2 ms, would give a transfer 5.7 ms.
- **The report's limit** is six round trips, and its measured 240 ms of CPU spread over 96 cores. **The load's** is about 100 MB of text from one client machine, whose TCP connection carried 175 MB/s.
- **A write's shares.** A probe repeated the five round trips during the runs. Their means add up to 16.5 ms, against 9.4 ms when idle. The logs' flushes took 0.9 ms on data nodes and 0.7 ms on managers.
  The event loops compute for 0.44 ms per transaction. The other 7 ms contain the batching intervals, the run queues and the wait for the slower group.
- **Phases** are from the coordinators' histograms, whose buckets double, so their percentiles are interpolated and their maximum is a bucket's bound. The means are the [stages](latency-stages.md).
- **CPU time** is by thread. Computing is the event loops, with their system calls, and the scans. Sending is the relays (6 to 7%; none on managers), the tunnel, the virtual machine's agent and the kernel's workers.
  The last two were assigned to it because they are as busy on machines that write nothing to disk. Disk is the log's flush threads and write-back. Thread and machine counters differ, so the rows add up to 103 or 104%.
- **A report's groups** were timed by sampling each scan thread's run time every 4 ms, with the clocks' offsets removed.

## Why the slowest were slowest

- **Hot rows.** The slowest 1% of writes spend 26 to 38 ms more in the coordinator than the mean. Row locks are 13 ms of that, on every coordinator alike.
- **Steal.** The same client machine was worst in each main run, with a p99 of 86, 90 and 70 ms against the best one's 53, 43 and 41. Its coordinator lost 17 to 19% of its CPU, and it lost 47, 33 and 3% itself.
  In the first run, three data machines lost 26 to 41%. Their flushes took 1.8 to 3.3 ms against 0.5 to 0.8, and two primaries left one of them.
  In `fees` at 120,000/s, the clients of a coordinator that lost 29% fell 2 s behind. The other seven had a p99 of 570 to 620 ms.
- **Handovers.** Without any injected fault, 17 primaries left a machine for slow round trips in 12 minutes. In `fees` at 60,000/s, all five of a machine with 36% steal moved to the same neighbor, which then had ten.
  Four minutes later, with 48,000 connections, eight left that neighbor within 3 s. **All 448 logged statements of the loads that took over 1 s ended within 2 s of a handover**, although the new primary was elected within 0.3 s. That was not traced.
- **The report's last group** was on the machine with the most primaries, seven, in all 26 reports. It computed no longer than the others.

## What stands in the way

- **Latency:** five round trips in sequence, which take 1.75 times as long under load as when idle. They alone are 1.7 times the limit.
- **Throughput:** probably the admission limit of 1,024 running statements per coordinator. 320,498/s times the 26 ms after admission is 8,400 statements, the eight coordinators admit 8,192, and no machine was saturated. A higher limit was not tried.
- **The report:** its groups sleep for over 80% of their time. Whether they wait for the coordinator's next request was not traced.

## Not measured

Row locks and prepares have no histogram, and the clients' p90 was extracted only for transfers. The shares cover all requests, not only the fastest 90%. The initial load was too short to measure its shares.
No run had faults, more groups or more accounts.

A first closed loop with 48,000 connections is left out: four client machines needed slightly more than the allowed 12 s for their 6,000 logins, and did not start. The other four committed 163,265/s, with a transfer p99 of 215 ms.
