# SERIALIZABLE by validating reads at the manager

## Problem

Snapshot isolation allows write skew. The new level must hold across groups, must not let reports abort or block writers, and must cost the other levels nothing.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| PostgreSQL's SSI, with read markers on the data nodes | The two edges of a dangerous structure lie on different groups. Markers outlive their transactions, and a report aborts writers or waits for a safe snapshot |
| Shared row and range locks until the commit | Readers block writers, and every fast path of the lock table would meet range locks |
| Each group validates reads when it prepares | Groups that were only read must then vote, and keep the reads through a failover until the decision |
| The manager's replicated state validates | No failover rule, but the keys would be in every log entry and saved state |
| The manager's primary validates in memory, and logs only its verdicts | Chosen. It already orders all commits, and no round trip is added |

One read-write conflict aborts, where SSI needs two. In exchange the commit order is the serial order, so every snapshot is a prefix of it and readers need no check.

## Where it meets other mechanisms

| Mechanism | Rule |
|---|---|
| Chains read undecided versions | Locked keys are not validated |
| A deferred commit is recorded after later arrivals | A transaction with unlocked reads first waits for its predecessors. A new primary counts the deferred commits as unknown writers |
| `ROLLBACK TO` releases locks | Their keys become reads |
| Rewrites, `TRUNCATE` and dropped indexes change the keys of rows | Such a commit depends on the whole catalog |
| Bucket moves | Keys do not name a group |
| A resent batch | The verdict is in the logged batch, and the first copy counts |

## Cost on the saturated wallet

At `92d182d0`, on an idle machine with 32 cores, SERIALIZABLE cost interactive clients 9, 7 and 6% of the default level's throughput in three pairs of 4 s runs,
and pipelined clients 15, 13 and 18%. The target was under 20%. [The manual](measurements-one-machine.md#the-wallet-with-tls) has the commands and every run.
