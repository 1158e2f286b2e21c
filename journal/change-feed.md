# The change feed

## Problem

No other system could follow the cluster's commits. The targets: PostgreSQL's own consumers, whole transactions in commit order, no gap after a failover or a resize, a bounded backlog,
no cost without a slot, and under 1 s of lag at the wallet's peak. [The first design](change-log.md) changed in these places; [the invariants](../src/changelog/README.md) are the result.

## Options

| Question | Chosen | Instead of |
|---|---|---|
| How does a reader find a commit's rows? | The vote names its first and last log entry, so each read is stateless | A decoder per group that buffers undecided transactions. That needed a restart index per group in each slot, and counterexamples D3 and D10 |
| What does a slot hold? | A position and a version. Each group translates the lowest version into an index by itself | An index per group, which a resize would have to extend |
| What is an LSN? | The sum of the sizes in the votes. It bounds a batch before it is read, and gives each change its own position | The commit number |
| Who owns a slot? | A link to the manager's primary | A replicated session |
| A rewrite after writes in one transaction? | `0A000` | A truncation and all rows, which would empty a subscriber's table that has other sources |
| A transaction larger than memory? | One read of the log for each pass | Temporary files |

## Measurements

`benchmarks/change_feed.py --rounds 1 --duration 10`, three times in alternation with `b2dd5962`, on an idle machine with 32 cores that also ran the clients: 4 groups, 2 coordinators, 2,000 pipelined connections.

| | Thousand transactions/s | Server CPU per transaction, us | |
|---|---|---|---|
| Before the feed | 137, 129, 131 | 120, 125, 121 | |
| No publication | 138, 131, 139 | 117, 124, 118 | |
| All tables, with a consumer that discards them | 128, 132, 126 | 128, 125, 129 | Median lag 34, 33, 34 ms; highest 75, 77, 69 ms; 26 MiB/s |
| All tables, with a slot and no consumer | 125, 131, 123 | 129, 121, 130 | The backlog of 10 s was then read in 1.03, 1.11, 1.05 s |

The lag is sampled once for each read of the socket. A slot costs about 7% by the medians, with or without its consumer, which is as much as the runs vary. Its source was not profiled,
and a publication without a slot was not measured there. Debezium itself was not run.

## Mistakes

- A part of a reply named its commit by an index into the request, whose finished ranges the reader removed between two reads. So a backlog of over 1 MiB on a group gave rows to the wrong commits.
  No functional test had one. The benchmark found it, through the check that each commit has a record on each of its groups.
- Every spilled row of a transaction counted as published. After a large rewrite, an update was thus sent as an insertion, and a deletion was lost. The simulation found that in its sixth seed.
- The simulated consumer first expected a constant total, which that workload does not have. The test with a real subscriber checks one.
