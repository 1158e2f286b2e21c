# Suspected bugs

Model-labelled suspicions from reading the code or from a single run. None has a script yet.

## Lost data and wrong answers

- From reading: a retry at READ COMMITTED whose request locks other rows than before ignores that request's wait. An open transaction does not notice a new function that shadows a built-in one.
- A revoked `EXECUTE` on an extension's function is not enforced in a row policy, nor for `public.gen_random_uuid()`. `set_config('timezone')` in a select list does not reach a subquery of the same row.
- `ALTER INDEX ... ATTACH` accepts an index that an equal index of the parent has, and a backup does not keep that exchange. The adoption of a partition's foreign key drops its comment.
- Three `pg_dump` round trips of partitions differed, probably in the firing order of a cascading and a plain foreign key on one column.
- The feed omits the writes to a table that one transaction creates and drops, even under the name of an earlier published table. PostgreSQL sends them.
- From reading: if all nodes restart while the managers lack the archive, a promotion takes the restart for the archive's end.
- From reading: if the clock was behind by less than the time since the previous base backup, and that one has expired, a `--time` just before the retention period can restore a later state.
- Grants on an extension's functions cover all overloads, are not checked for stored defaults, checks or indexes, and are not in a `pg_dump`. A `REVOKE` of one can apply late to a running transaction.
- Seen once each, against PostgreSQL: `EXISTS (SELECT f())` runs a volatile `f`. An upsert can move a row between partitions. A trigger `UPDATE OF` a generated column fires less often.
  An open transaction ignores a new check of a domain to which a policy's function casts. A bound portal returns its rows after its transaction has revoked the privilege and run `SET ROLE`.
  A locking query whose function updates the next row returns more rows.
- A policy that 3f5e11b6 shifted between two columns of one type cannot be detected, nor can a view that lost `security_barrier`. The changelog has a step for each.
- From reading: a restore omits the NULL rows of a partition's nullable identity column, which only 3f5e11b6 can create. `cluster verify` names that column.
- A jump of the clock can advance an expiry of the archive by one backup interval. Two separate archives can issue one range of transaction IDs. `--time` picks one of two steps if the clock showed that time twice.
- After `SET DateStyle` and then DDL, a prepared statement keeps its first date order, where PostgreSQL reads the literal again.

[The review of the statement order](statement-order-review.md) lists the differences from PostgreSQL that its manual allows.

## Stops, hangs and needless failures

- With one member damaged, one log lost and the third shorter, a group stops even if the missing entries were uncommitted.
- Two reads that crash primaries in turn, or one that does so after widely varying times above 30 s, are repeated until they are canceled.
- A cluster of 70 nodes does not start on half a core. With under 40 file descriptors, a starting node can abort.
- At load averages of 100 to 300 on 32 cores, the wallet on 64 groups fell up to 10 minutes behind a rate of 1,500 a second.
- Over 200 event loops at their limit of table locks can exceed a message's size.
- With 10% packet loss on a primary's host, half of the handovers took over 10 s.
- Writers that overlap without end and each idle for over 8 s starve DDL. Recorded histories on an overloaded machine had lock and DDL waits of 15 to 29 s, and delays of 1.1 to 1.4 s on groups without a fault.
- An upsert upgrades its lock if the unique value changes after its probe. Clients that take `FOR SHARE` and then update had 171 deadlocks for 3 commits.
- A lock timeout in some waits of an automatic retry fails the first statement, before its savepoints exist. With session-level locks, retries of DDL, or on a contended row, can take 20 s.
- A kill during the compaction after `DROP TABLE` left its 96 MB until the next drop. Continuous `COPY` may starve the sweeps, and a start with a damaged store may load the whole retained log.
- `DROP`, `TRUNCATE` and `ALTER` succeed under the session's own open cursor, where PostgreSQL gives 55006. In 1,500 random cases the cursor kept its rows.
- A rolled-back `TRUNCATE` of an empty table gives 40001 to an older transaction that writes it and then reads.
- A pipeline that resumes an earlier portal is not retried as a whole. A deferred commit ignores timeouts for 1 s.
- With only the primary's host at 25 to 35 Mbit/s, rows of 6 MB stopped writes for 6 to 8 s. A DDL statement of 15 MB at 100 Mbit/s delayed a write for 10.6 s.
- A link that another node of the host fills can cause a handover. An overloaded machine had seven handovers for slow round trips in 200 s.
- Decoded fragments of up to 32 MiB and decoded definitions are not charged. Canceled regular expression matches run to their end.
- `COPY ... WHERE` refuses `schema.table.column`. `PREPARE ... AS SELECT ... INTO` gives 42601.
- With `query_memory_mb = 64` and `spill_limit_mb = 1`, a backup could not check a unique index over values of 6 MB, and exited with 1. A restore of 5,000 empty tables took over 240 s.
- Under faults, `cluster verify` twice exited with "no longer retained". A lost coordinator explains that, but a data failover was not ruled out.
- `verify` reports that an address belongs to another node if `replace-member` reuses its ports during the check.
- Generated columns refuse `quote_literal()`.
- Under faults, two transactions waited 20 s for an advisory lock whose holder ran `CREATE INDEX` and got 40001.
- SQL simulation seed 3187 of 45c4b11, a writer that starves behind DDL, was not diagnosed and has not recurred.
- A released view that casts a column's text such as `4/3-2024` to `date` gives 22007, as any query does. Only literals are converted.
- `CREATE VIEW` gives 42803 for the whole row of a join that is grouped by a `FULL` or converted `USING` column.
- With two chains of 240 views, a scan of `pg_views` took 29 s before their conversion was stored.
- A join on records that can differ in their field types, that are nested, or that come from `unnest`, is a nested loop.
- If 5% packet loss starts on all members of a group at once, `PrimaryPlacement` hands over needlessly in 19 of 600 simulated seeds ([details](primary-placement.md)).
- One read took 16 s across three consecutive faults of the manager, on an overloaded machine.
- [Three damaged stores](scrubbing.md) are not merged. If all three manifests are damaged, the group serves until it restarts, and then cannot start.
- On saturated hosts with one core, 64 groups handed over 271 times in 7 minutes without a fault. A rule now covers that, but has only a unit test.
- The removal of a failed online build takes no table lock, so it aborts READ COMMITTED transactions that hold a row of its table. One such writer also got 40001 beside a build that committed.
- `node_query_memory_bytes` is often slightly negative.
- Once, on overloaded cores, two data primaries handed over 1.55 s after a paused manager's successor was elected, which aborted open transactions. The 250 ms `kInitialReplyTimeout` is a guess.
- `links/small_transfer_keeps_primary_on_slow_host` failed once at a load average of 240, and passed on an idle machine. The cause is unknown.
- `snapshard_lock_waits.table_name` is NULL for another database's table.
- On 484 noisy machines, the closed loop's p99 was 1.5 to 7 s instead of the earlier 0.4 to 0.6 s, and one run fell to 152,000/s. Open-loop `payments` on 8 groups fell behind. Regressions are not ruled out.
- Traffic that always takes `FOR KEY SHARE` made a whole transaction wait for over 3 s in the simulator.
- `read_committed_deadlocks_end_slowly` took 22 s in one of 18 runs after its fix, while three clusters and four simulations shared four cores.
- A pipelined DDL transaction still ran after 15 s across five faults, and one of eight runs of a ledger with triggers and failovers hung for 80 s. Both were on an overloaded machine.
- A resize watches only the free disk space of a target's primary, and a rate limit of 200 rows/s was exceeded fivefold. A copy that restarts after the switch keeps its buckets unavailable meanwhile.
- A coordinator that starts and crashes within 250 ms can lose a notification, which listeners learn only when it returns.
- With cold caches on a saturated host, two parallel reports once took 11 and 18 s.
- Seeds 7100074 and 9100050 of `RandomFeedTest` once stalled in a queue of 12 to 15 DDL statements of about 5 s each ([details](bugs/global_locks/table_lock_starves_behind_waiting_writers.md)). They pass now, but no change addressed that queue.
- A standby stops at a resize. Only the manager's primary completes base backups, so none may follow if only its host loses the archive.
- After a pause of over 60 s across a `remove-group`, a report's read of the removed group waited 30 s and got 57P03 instead of 40001.
- Beside 100 to 160 transactions of 2 MiB a second on moving rows, the copy of a resize started again and again, and ended only after them.
- A primary that alone gets 53100 from the archive revokes the base backups of its standby.
- With 60 to 70% packet loss on one coordinator, DDL on the others took 20 to 24 s.
- Transactions that lock hot rows in opposite orders commit about 70 times a second. `lock_timeout` and `pg_terminate_backend()` abort the transactions that have taken over their victim's locks.
- From reading: a session that waits for the backlog of its notifications ignores cancel requests and `statement_timeout`.
- A look-up in a grouped view that also reads an outer column with many values runs once for each combination.
- `drizzle-kit push` ended without output or effect. pg-boss 10's `send()`, graphile-worker's `addJobs()` and DBD::Pg's `table_info` get 0A000.
- `cluster verify` reads stores with known damage. From reading, a member cannot upload its good copy of an extent if its preceding extent is damaged.
- At READ COMMITTED, a function that returns a table's rows gives 40001 if a column is dropped while it waits. PostgreSQL gives 42804.
- Each database with a session has its own copy of all roles on each event loop, and `LISTEN` subscriptions are not charged.
- `ON CONFLICT DO NOTHING` always gives 55000 on a table with a deferrable unique key. A transaction that exchanges unique values and then drops that constraint stops a subscriber that still has it.

## Tests

- Seed 133 of `RandomStandbyTest` aborts in its setup: it creates a standby while a group's uploads have stalled, which is refused. CI runs seeds 1 to 12.
- No suite of the mutation run detects five of its 156 entries: "A member that lost committed entries elects no log without them", "A counter operation depends on its owner's definition",
  "An online build that loses a deadlock releases its builder's locks", "Index entries are passed on with their row" and "The lost primaries of a waiting request do not end its retries".

## Slower than 45c4b11, each measured at most once on a loaded machine

- A correlated `EXISTS` with a volatile function, over a non-unique index: 16 to 30 times.
- A join of 100,000 rows to a `DISTINCT` or `string_agg` subquery, under `LIMIT` or if its left side is filtered, joined or underestimated: over 8 s instead of 3.3.
- `regexp_replace` with groups: 4 to 6 times.
- Concurrent DDL: 30 to 40%.
- Whole transactions that take another advisory lock before a contended one: 2 to 3 times, and one client can starve.

## Slower than 67159d07

- Pipelined clients at 100,000/s on one machine once had a stall about 30 s into a load. It did [not recur](sustained-load.md) in three runs.
- Beside 70,000 interactive transactions/s, 39% fewer balance reports finish. [The throttle of parallel tasks](sustained-load.md) is the cause.
- On the reference layout, load B had a p99 of 3,899 against 205 ms in one noisy pair. One machine shows no difference.
