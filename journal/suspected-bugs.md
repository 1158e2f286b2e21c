# Suspected bugs

Model-labelled suspicions from reading the code or from a single run. None has a script yet.

## Lost data and wrong answers

- A stored `uuid_generate_v4()` needs no grant, and an extension's grants cover all overloads. The manual says so.
- If `search_path` lists pgcrypto's schema, then a user's `gen_random_uuid()`, then `pg_catalog`, that name denotes the user's function. PostgreSQL takes pgcrypto's.
- A result's field can skip its domain's `NOT NULL` or a `NOT VALID` check if it comes from a row variable, or from a query that uses a row value, an array of a domain, or a function that returns a row or a domain. A NULL also can if the query reads a variable of a domain. The manual says so ([details](bugs/routines/result_row_skips_unvalidated_check.md)).
- PostgreSQL's manual leaves these differences open: `EXISTS (SELECT f())` runs a volatile `f`, `set_config('timezone')` in a select list does not reach a subquery of the same row, a prepared statement keeps its `DateStyle` after DDL,
  a dump can change the firing order of two foreign keys, a locking query whose function updates the next row can return more rows, and an unused `(SELECT f())` in a locking subquery is not run.
- At a commit, a deferred trigger fires before the deferred check of a foreign key. PostgreSQL checks the key first.
- One round of a replay on PostgreSQL was flagged during a resize with faults. The checker then counted its own 40001 as a mismatch; that round was not replayed after its correction.
- At cluster version 4, one random run of the feed with dropped, detached and republished tables gave a subscriber other rows. The manual says that this version omits such changes; the run was not reduced.
- A clock that was once far ahead hides a later one that is behind during the oldest base backup ([details](bugs/archive/expiry_hides_regressed_clock.md)).
- A policy that 3f5e11b6 shifted between two columns of one type cannot be detected, nor can a view that lost `security_barrier`. The changelog has a step for each.
- From reading: a restore omits the NULL rows of a partition's nullable identity column, which only 3f5e11b6 can create. `cluster verify` names that column.
- A jump of the clock can advance an expiry of the archive by one backup interval. Two separate archives can issue one range of transaction IDs.
- From reading: `--time` still takes one of two moments if the log that shows the correction has expired or is unreadable, or if a stop or stall spans the target and the rest of the repeated range.
- From reading: `cluster down` can accept an unfinished switch of `remove-group` if the manager primary does not answer it ([details](bugs/archive/down_accepts_unfinished_switch.md)).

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
- A lock timeout in an automatic retry's wait for a table lock fails the first statement, before its savepoints exist. With session-level locks, retries of DDL, or on a contended row, can take 20 s.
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
- A copy that restarts after the switch keeps its buckets unavailable meanwhile.
- With cold caches on a saturated host, two parallel reports once took 11 and 18 s.
- Seeds 7100074 and 9100050 of `RandomFeedTest` once stalled in a queue of 12 to 15 DDL statements of about 5 s each ([details](bugs/global_locks/table_lock_starves_behind_waiting_writers.md)). In the second, that is an ordered queue under overload, in which each statement waits for two or four generations of writers. The first was not replayed.
- A standby stops at a resize. Only the manager's primary completes base backups, so none may follow if only its host loses the archive.
- Beside 100 to 160 transactions of 2 MiB a second on moving rows, the copy of a resize started again and again, and ended only after them.
- A primary that alone gets 53100 from the archive revokes the base backups of its standby.
- With 60 to 70% packet loss on one coordinator, DDL on the others took 20 to 24 s.
- Transactions that lock hot rows in opposite orders need about 8 ms for each cycle, so a large backlog drains slowly. `lock_timeout` aborts the transactions that have taken over its victim's locks.
- From reading: a session that waits for the backlog of its notifications ignores cancel requests and `statement_timeout`.
- A look-up in a grouped view that also reads an outer column with many values runs once for each combination.
- `drizzle-kit push` ended without output or effect. pg-boss 10's `send()`, graphile-worker's `addJobs()` and DBD::Pg's `table_info` get 0A000.
- `cluster verify` reads stores with known damage. From reading, a member cannot upload its good copy of an extent if its preceding extent is damaged.
- At READ COMMITTED, a function that returns a table's rows gives 40001 if a column is dropped while it waits. PostgreSQL gives 42804.
- Each database with a session has its own copy of all roles on each event loop, and `LISTEN` subscriptions are not charged.
- `ON CONFLICT DO NOTHING` always gives 55000 on a table with a deferrable unique key.
- Interactive transactions with the same first statement deadlock 270 to 450 times in 6 s although they lock in one order, probably through a retry's reserved rows ([limits](lock-inversions.md#limits)).
- On starved cores, the 1 s `kPredecessorTimeout` aborts chained commits ([details](bugs/hot_rows/read_before_fee_transfer_stops_commits.md)).
- A statement that reads a table and takes several new session-level advisory locks is not retried. A row that `DO NOTHING` skips for a row that is newer than its snapshot keeps the lock on its earlier key.
- A READ COMMITTED transaction that only reads gets 40001 after a 3 s pause of its coordinator. `read-committed.md` allows that, but `guarantees.md` says that a report survives 60 s.
- Once, six SERIALIZABLE transactions waited 19 s, until paused nodes resumed. A rerun did not repeat it, and the history was not kept.
- Under overload at full size, statements stalled for over 1 s around voluntary handovers whose elections took at most 0.3 s ([details](time-breakdown.md)).
- Deleting a parent row needs all groups if a child table has no index, even if the foreign key distributes that child.
- A function's notice seems to arrive only at the end of its statement. `LOCK` and `DECLARE` are accepted in a pipeline without `BEGIN`. A bound `SELECT ... FOR UPDATE` fails after `SET ROLE` to a role without the privilege.
- An `add-group` command of 3f5e11b6 keeps waiting across `raise-version`, although the resize ends.
- The commits that a target accepts while a source is down after the switch have no restore point until that source returns.
- From reading: a source transaction near 10 million entries may stop a standby with 54000, and a source's `VACUUM FULL` erases nothing on its standby.
- If a listener's coordinator does not answer a publisher's first `NOTIFY` within 2 s, its listeners learn of a lost notification only when the publisher returns.
- Whole transactions that take advisory locks in opposite orders committed 75 times in 20 s, with waits of up to 23 s. A retry that sends another request for its row can wait for a second `lock_timeout`.
- With a retention of 1 s, a restarted standby once stopped at a gap in the managers' log. A rename, a new database with the old name and an immediate `cluster down` leave a `--latest` restore that refuses logins.
- A primary with less than about a fifth of a core can lose its role in the turn that logs a row of 32 MiB.
- Assigning a NULL of a `NOT NULL` domain from an outer join to a variable of that domain gives 23502.
- If a first `cluster up` fails after it has created the data directories, its repetition refuses them for their `cluster_id` until `data` is deleted.
- If all hosts of a group are several times oversubscribed, 5% packet loss can take over 10 s to move its primary ([details](primary-placement.md#equally-contended-hosts)).
- A rewrite that changes the type of a deferred unique key's column gives 55006 after any write to it in that transaction. PostgreSQL does so only with a pending duplicate.
- A transaction after `COMMIT AND CHAIN` or `ROLLBACK AND CHAIN` is not retried. Three large whole transactions with busy rows and exception handlers got 40001 after 25 s or more, beside resizes.
- `pg_restore --use-set-session-authorization` fails, `pg_restore` 18 sends the refused `SET transaction_timeout`, and psql's `\dO` and `\dX` fail. `attstorage`, which Debezium reads, marks no column as toastable.
- With a hung S3 server, `cluster down` takes about 41 s. From reading, a manager that runs 3f5e11b6 during `add-group` keeps a removed group's log index after its upgrade.
- A soak at load averages of 100 to 190 had 15 delays of groups without a fault, waits of up to 27 s, and one unexplained abort of an open transaction.
- A function's error in `COPY ... WHERE` names no line. A scalar result of a domain gives 23514 for a stored value that violates a `NOT VALID` check. A domain's later check can reject an existing partition's bound, and PostgreSQL then cannot attach it from a dump.
- After about 16,384 releases of other advisory keys since its snapshot, a lock on an unused key gives a transaction's next read 40001 ([limit](global-locks.md)).
- A whole migration `UPDATE t ...; ALTER TABLE t ...` beside eight clients that update its ten rows is aborted in every attempt, and gets 40001 after 20 s. `LOCK TABLE` does not precede the rows in its retry.
- A group that is canceled before it has a checkpoint or has logged its resize leaves a few archive objects for good. That probably failed `archive/canceled_group_never_expires` once, under ASan at a load average of 100.

## Tests

- `test_random_ddl.py` does not know the documented 42710 for a parent's foreign key whose name a partition's different key has, so about 2 of 100 new seeds fail (41059, 41132).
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
