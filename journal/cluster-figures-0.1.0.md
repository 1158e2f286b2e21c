# Failures, the hour and scale-out of 0.1.0 on separate machines

These have not been repeated since the links between hosts were [redesigned](link-layer.md). Unless stated, they ran on 64 data hosts of 2 cores, 3 manager
hosts of 4 and 8 coordinator hosts of 8, with local clients, `event_loop_count = 3`, and commits that waited for one standby.

## Failures at 60,000/s

One run of 400 s, with 40,000/s from pipelined and 20,000/s from interactive clients. No transaction failed or stayed unsent, no report was
interrupted, and all 435 unknown outcomes settled. [Guarantees](../docs/guarantees.md) has the independent check of the same run.

Transfer p99 was 0.12 to 0.3 s before the first fault, so it had no 50 ms to return to. It also had peaks of seconds without a fault.

| Fault | Throughput | Highest p99 of a second | Back under 0.5 s after |
|---|---|--:|---|
| The manager primary's machine fails | A third less for one second | 1.2 s | 5 s |
| A coordinator is killed, and restarted 2 s later | Up to a fifth less for 5 s | 5.5 s | Unknown: it was above that before |
| A data machine fails | Unchanged | 1.3 s | 3 s |
| The manager primary is paused | A fifth for two seconds | 4.4 s | Unknown: it was above that before |
| A third of the data machines is cut off | A third for two seconds | 3.3 s | 10 s |

## A snapshot held for an hour

Half of the cluster (32 groups and 4 coordinators with 2 loops), with `cache_size_mb = 64`, at 12,000/s from interactive clients. One report kept its
snapshot throughout, and summed all accounts every 10 s (`--report held --report-interval 10 --duration 3600`). All 354 totals were right, and none of the
43 million transactions failed or stayed unsent. The latencies are the median and the mean of each second's transfer p99.

| | Minutes 0 to 5 | Minutes 55 to 60 | 2 minutes afterwards, without a report |
|---|--:|--:|--:|
| Committed /s | 12,000 | 11,998 | 11,998 |
| Transfer p99, median and mean, ms | 59, 68 | 63, 80 | 50, 53 |
| Old versions at the end | 6,468 | 3.98 million | 6,086 |
| Memory of the 96 data nodes at the end | 6.8 GiB | 10.1 GiB | 11.4 GiB |

The old versions level off at one per account, and were gone 30 s after the snapshot's release. The memory of coordinators and managers was level from
minute 5. **That of the data nodes was not yet flat**: it grew by 12% in the second half hour, and by 2% in the last 10 minutes. That is 108 MiB per node,
within its cache and [the 100 MiB beside it](../docs/configuration.md). From minute 25 to 50, one coordinator's machine lost 3 to 4 of its 8 cores to other
tenants, and its clients' p99 was 0.2 to 0.4 s.

## Scale-out

![Throughput against groups](figures/scale-out.svg)

Load A in a closed loop. Each 8 groups have 8 data machines of one core, and one coordinator of 4 cores with 2 loops and 400 connections. The 3
manager machines stay the same, and are not counted. These runs checked every response and report, but not the stored rows.

| Groups | Cores | Interactive, committed /s | Per core, against 8 groups | Pipelined, committed /s | Per core, against 8 groups |
|--:|--:|---|--:|--:|--:|
| 8 | 12 | 8,741, 8,204, 8,173 | 100% | 16,142 | 100% |
| 16 | 24 | 15,122, 14,861 | 91% | 26,610 | 82% |
| 64 | 96 | 53,948, 55,955 | **84%** | 78,178 | 61% |
| 256 | 384 | 92,708, 94,481 | 36% | 121,693 | 24% |
