# Journal

One file per decision: the problem, the options with their numbers, and what failed. The figures are
those of their day; [docs](../docs) has the current ones. [Status](status.md) has the open bugs, what the fixes cost, and what is not checked.

[bugs](bugs) has one file per bug: who found it, how it showed, its cause, its fix and its test. Its
promise IDs are those of the [list of promises](promises.md).
[Differences from the brief](brief-differences.md) has the state of each weaker promise and contradiction in that list.

## Transactions

- [How a snapshot is stored and moved](snapshot-representation.md)
- [The manager's protocol](manager-protocol.md)
- [What bounds the manager alone](manager-throughput.md)
- [Begins without the log, and pipelined batches](begin-path.md)
- [Fewer round trips per transaction](round-trips.md)
- [One proxy and one set of links per event loop](coordinator-loops.md)
- [Retrying and overlapping the statements of a whole transaction](session-retries.md)
- [The layers of a session](session-layers.md)
- [Thousands of logins at once](login-bursts.md)
- [A transaction's latency by stage](latency-stages.md)
- [What a role may learn](disclosure.md)
- [Admission control](admission-control.md)
- [Preempting statements, and bounding their memory](statement-preemption.md)
- [An independent stress trial under a memory cap](stress-trial.md)
- [Hot rows](hot-rows.md)
- [Lock, check, write](locked-reads.md)
- [Deadlock detection in place of wait-die](deadlocks.md)
- [Locking first, and chained commits](whole-transactions.md)
- [READ COMMITTED](read-committed.md)
- [A hot row's handover at READ COMMITTED](interactive-hot-rows.md)
- [Transaction IDs after a restore](restored-transaction-ids.md)
- [Several contended rows in one transaction](ordered-locks.md)
- [Lock inversions of whole transactions](lock-inversions.md)
- [Data primaries without deltas](restricted-snapshots.md)
- [The round trips of ordinary payments](payment-round-trips.md)
- [Handing a hot row over at COMMIT](lock-handovers.md)
- [Conditional commits are not ported](conditional-commits.md)
- [SERIALIZABLE by validating reads at the manager](serializable.md)
- [Urgent commits for the holders of hot rows](urgent-commits.md)
- [Fewer snapshots at READ COMMITTED](validated-reads.md)
- [The manager with 96 coordinators](manager-fan-out.md)
- [Fewer sequential round trips](fewer-round-trips.md)
- [One owner for snapshots, failures and undo](transaction-layer.md)
- [An independent review of that layer](transaction-layer-review.md)
- [Reservable columns](reservable-columns.md)
- [Delegated calls](delegated-calls.md)
- [Loops of writes at READ COMMITTED](one-shot-loops.md)
- [An exported snapshot keeps its catalog](exported-catalog.md)

## Replication and storage

- [What can be detected when all managers lose commits](lost-manager-state.md)
- [Members that lose data](replication-recovery.md)
- [The cost of one replicated batch](replication-hot-path.md)
- [Replication between machines, and 195 logs on one disk](replication-latency.md)
- [Waiting for both standbys, or for the first](standby-quorum.md)
- [Moving primaries without an operator](primary-placement.md)
- [A backlogged standby that never caught up](standby-backlog-polling.md)
- [Reports on primaries, or on standbys](standby-reports.md)
- [Which RocksDB, and what a failed read may do](rocksdb-version.md)
- [How long the manager keeps outcomes](outcome-retention.md)
- [Handing over when the store hangs](store-stall.md)
- [Rows that a new primary hid](promotion-overlay.md)
- [Verifying replicas, indexes and foreign keys online](cluster-verification.md)
- [Where row versions live](row-versions.md)
- [RocksDB alone, or a row cache in front of it](row-cache.md)
- [The cost of a scanned row](scan-speed.md)
- [Keeping scans out of the way of transactions](scan-priority.md)
- [Data that is larger than memory](larger-than-memory.md)
- [A report that holds its snapshot for an hour](long-report.md)
- [Finding and repairing damage in the background](scrubbing.md)
- [The managers' second flush stays](manager-flushes.md)
- [How soon a silent primary is replaced](failover-timing.md)
- [Zones](zones.md)
- [Moving buckets between groups](bucket-moves.md)
- [The change log: archive, restore, feed and standby region](change-log.md)
- [A standby in a second region](standby-region.md)
- [The change feed](change-feed.md)
- [Sustained load on one machine](sustained-load.md)
- [A store of years](large-stores.md)
- [Batch jobs, index builds in ranges, and keys across partitions](batch-jobs.md)
- [Removing an absent member from the voters, and swapping in a new one](membership-model.md)
- [Replacing a dead host without an operator](host-agents.md)
- [Which archived entries a restored step may rely on](confirmed-entries.md)
- [What the archive assumed of its store, and incremental base backups](object-store-assumptions.md)
- [Recovering a group after the loss of its majority](group-recovery.md)
- [Replacing one of two voters](fencing.md)
- [A standby follows a resize of its source](standby-resize.md)

## SQL

- [Finding the SQL results that differ from PostgreSQL's](sql-differences.md)
- [Correlated subqueries that join tables](correlated-joins.md)
- [Parser and binder](parser-and-binder.md)
- [Values, numerics and the evaluator](value-representation.md)
- [Distributed execution](distributed-execution.md)
- [Bulk loading and index builds](bulk-loading.md)
- [A workload that nothing was tuned to](untuned-workload.md)
- [Schema changes and sequences](schema-changes.md)
- [One rule for DDL beside other transactions](ddl-conflict-rule.md)
- [Table locks and advisory locks](global-locks.md)
- [DDL in a large catalog](catalog-scaling.md)
- [Enums and domains](user-types.md)
- [Statement cache, literals and large statements](statement-cache.md)
- [The system catalog](system-catalog.md)
- [pg_dump and frameworks](dumps-and-frameworks.md)
- [A ledger application as a trial](ledger-trial.md)
- [One order within a statement](statement-order.md)
- [Review of the statement order and of locking cursors](statement-order-review.md)
- [Locking each row at its fetch](locking-cursors.md)
- [Views as resolved trees](stored-views.md)
- [Keys as indexes of a target list](target-list.md)
- [Definitions that PostgreSQL refuses](portable-definitions.md)
- [Stored settings](stored-settings.md)
- [Row counts, batched look-ups and spilling joins](row-counts.md)
- [Redistributing rows between data nodes](row-redistribution.md)
- [Functions, procedures and triggers](stored-functions.md)
- [Range and list partitions](partitions.md)
- [Ten public schemas](application-schemas.md)
- [Finding a slow statement](statement-statistics.md)
- [Payments and TPC-C against PostgreSQL](payments-and-tpcc.md)
- [The writes of loops and row triggers](overlapped-writes.md)
- [Erasure, databases and materialized views](erasure-and-databases.md)
- [Refusing what release 0.5.0 accepted](strict-input.md)
- [Indexes whose selectivity is unknown](trial-plans.md)
- [Statistics from samples, and plans for parameter values](statistics.md)
- [GIN indexes and global non-unique indexes](index-kinds.md)

## Runtime and operations

- [The event loop: Asio, then epoll](event-loop.md)
- [Shared, movable links between hosts](link-layer.md)
- [The transfer p99 on the reference layout](main-job.md)
- [Failures, the hour and scale-out of 0.1.0](cluster-figures-0.1.0.md)
- [The tail of the latency on one machine](one-machine-tail.md)
- [Server CPU on one machine](coordinator-cpu.md)
- [Who protects TLS records](tls-records.md)
- [Creating, finding and stopping nodes](cluster-lifecycle.md)
- [Authenticating and encrypting node links](node-security.md)
- [Backup at one snapshot, in parallel](backup.md)
- [Moving a running PostgreSQL database in](migration.md)
- [DDL on different tables](concurrent-ddl.md)
- [Temporary tables outside the catalog](temporary-tables.md)
- [Defaults for connections](connection-defaults.md)
- [Fewer system calls and wake-ups](system-calls.md)
- [The cluster version](cluster-version.md)
- [The ports on the reference layout](reference-layout.md)
- [Continuous backup](continuous-backup.md)
- [How a loop waits between turns](waiting-policy.md)
- [The first run on hundreds of machines](thousand-machines.md)
- [Failures at peak](failures-at-peak.md)
- [Turns and log batches on a time grid](pacing-grid.md)
- [A slow host, and backpressure for each group](slow-hosts.md)
- [Placement that settles under changing CPU steal](settled-placement.md)
- [Placement and scale on separate machines](separate-machines-0.6.md)
- [Failures that leave a node half working](partial-failures.md)
- [Defaults that only a note covered](unsafe-defaults.md)
- [An audit log, access controls and encrypted backups](access-control.md)

## Testing and measurement

- [Deterministic simulation](simulation.md)
- [An independent check of real processes](fault-check.md)
- [Review of the loosened fault tests](loosened-checks.md)
- [An independent search for wrong answers, and indexes across an upgrade](wrong-answer-audit.md)
- [The load generator](load-generator.md)
- [The baseline](baseline.md)
- [What bounds the wallet on one machine](roofline.md)
- [64 groups on separate machines](scale-out.md)
- [The full topology on one machine](full-topology-on-one-machine.md)
- [Continuous integration within 15 minutes](continuous-integration.md)
- [Design review of the source outside `src/sql`](design-review.md)
- [Design review of `src/sql`, the benchmarks and the scripts](design-review-sql.md)
- [The suite under sanitizers, and a new user's first commands](final-audit.md)
- [Review of the fault tests that changed after 67159d07](changed-fault-tests.md)
- [One hour at peak](one-hour.md)
- [Where a transfer's 30 ms go](tail-latency.md)
- [Where the time goes at full size](time-breakdown.md)
- [Reservable columns, send windows and the pacing grid at full size](full-size-0.6.md)
- [Measurements up to 0.5.0: performance on one machine](measurements-one-machine.md)
- [Measurements up to 0.5.0: performance on separate machines](measurements-cluster.md)
- [Measurements up to 0.5.0: one hour with one snapshot](measurements-hour.md)
- [Measurements up to 0.5.0: performance on hundreds of machines](measurements-scale.md)
