# Conditional commits

## Problem

On the reference layout a one-way hop costs 2 to 3 ms whatever is tuned. After its last statement, a write waited for two
replications in sequence: the prepare's (about 5 ms beyond the statement's reply), and then the decision's (8.6 ms). An interactive
transfer took 46 ms, and a pipelined one 25. The interactive p99 is a transfer that conflicted, and the conflict rate follows the time
for which locks are held, so each millisecond counts more than twice there.

## Options

Only the last was built. The others' gains are counts of hops, not measurements.

| Option | Saves | Verdict |
|---|---|---|
| Votes go straight to the manager | 1 hop | The manager gets packets from every data host, and that grows with the cluster |
| Data standbys acknowledge to the coordinator | 1 hop | Three times the links |
| Manager standbys acknowledge to the coordinator | 1 hop | The client then knows of a commit before the manager's primary does, so every snapshot read must wait as long |
| A replicated intent, which the manager's primary turns into a commit without its log | 2 hops, 1 flush | Versions would no longer come from the log, or reads would wait for the next entry |
| The commit carries the writes | 2 hops, 1 flush | Every row passes through the manager's log |
| **The ID leaves the list at the intent, and the outcome follows** | 2 hops, 1 flush | Chosen |

The list never said whether a finished transaction had committed, and a reader already waited for the decision of a prepared write
whose ID had left it. So the manager can remove the ID before the outcome exists. Snapshots, versions and their readers do not change,
and there is no new link. The idea of committing by the fact that all writes are replicated is that of CockroachDB's parallel commits.

## Safety argument

A primary votes when it has queued the prepare, and names the entry: group, term and index. The transaction **commits if** the manager's
log accepts the commit, every named entry is committed, and its own proxy has not aborted it first.

- **P1.** The client is answered after the manager's reply and a notice from each primary. All three facts are then durable, and the proxy sends no abort.
  Nobody else can abort it: an expiry leaves it alone. Every later snapshot shows the ID as finished.
- **P2.** A primary puts the versions into its overlay before it votes. So a reader whose snapshot shows the ID as finished meets them and
  waits for the outcome. A later primary either has the entry, or the transaction aborts.
- **P3.** The locks stay until the outcome, also if the link closes. If they are lost with the entry, the transaction aborts.
- **P4.** IDs and versions come from the log as before.
- **P5.** The proxy confirms with its next batch. Otherwise the heartbeats report the applied index, and a new primary's registration reports
  where the previous term has ended. If a link closes and no primary registers within 1 s, the proxy aborts.

The condition is a log position, not "is the transaction prepared here?", because a group forgets a transaction once it has the decision.
`tests/models/conditional_commits.py` checks 11 rules, and shows a counterexample without each. It was written after the first implementation, and before that
was merged. A twelfth rule, that a heartbeat's position counts only for its term, proved redundant.

Traps that were found by reasoning, each now a rule of the model:

- A term that wins an election and never registers can put its empty first entry at the index of the lost prepare. So the end of a term is
  the last entry *with records*, and the store's replay index never ends on an empty one.
- A deposed primary can get the commit of a prepare that it has not applied, and must not treat it as an abort.
- `pg_xact_status` has no true answer meanwhile: "in progress" could follow the acknowledgement. It waits.

## Result

Reference layout at 52,500/s. The same build alternated every 2 s with a wait for the notices before the commit was sent.

| Transfer, ms | Decision after the replication | Conditional |
|---|---|---|
| Interactive, p50 | 49.6 | 45.3 |
| Interactive, median of the p99s | 121 | 117 |
| Pipelined, p50 | 26.9 | 23.2 |
| Pipelined, median of the p99s | 80 | 75 |

`contention_benchmark`, with conditional votes switched off and on at the primary; seeds 1 to 3, and 1 to 2 with `--interactive-percent 100`:

| | Off | On |
|---|---|---|
| Pipelined transfer, p50/p99 in ms | 21/40, 21/40, 21/39 | 16/36, 16/36, 16/36 |
| Interactive transfer | 40/91, 40/92 | 35/79, 35/80 |
| Its retries | 3.1%, 3.0% | 2.6%, 2.6% |
| Data messages per transaction, pipelined and interactive | 7.6, 10.6 | 8.9, 12.0 |

The old order remains for large transactions, DDL and chains, so there is no removed alternative to name.

## Costs

- One notice per group where a vote used to tell of all copies. The benchmark above waits for one standby, so it shows the worst case. The notice
  waits up to 2 ms for the third copy, so that one message usually tells of both.
- A reader on a healthy group can wait for another group's failover, if it reads a row of a transaction that is committing on both. Before, only a writer
  waited. If that coordinator has failed too, the wait lasts until the group has a primary.

## What failed

- The first version aborted as soon as a link closed. Two tests showed that this aborted transactions that used to survive a failover. It now
  waits for the next primary's registration, and the manager keeps the end of the previous term for a commit that arrives late.
- The changed schedules exposed three faults outside this design. With slices of one lock, a rollback and a waiter for a spilled row undid each other's work for ever.
  Two waiters for each other's spilled rows did the same. And a primary sent deadlock probes into a half-open link, which it never tested because no request was outstanding.
  A random seed showed that one; three attempts to force it in a scripted test failed, so it has no test.

## Not built

A chain's commits still wait for their replication, because the manager could not undo the commits that follow. They would have to inherit
their predecessors' conditions. The path of a conflicting interactive transfer is shorter only by the earlier commits.
