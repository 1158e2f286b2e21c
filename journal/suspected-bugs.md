# Suspected bugs

Model-labelled suspicions from reading the code or from a single run. None has a script yet.

## Lost data and wrong answers

- SQL simulation seed 319257 of 6840979 violates P2. A whole transaction returns a row without one writer's commit, and then gets 23514 from the version of a second writer,
  although another snapshot has the first writer without the second. It commits nothing. The cause is unknown.
- Foreign key actions follow key order, not insertion order, so a `DELETE` can give 23503 where PostgreSQL succeeds, and an `UPDATE` the reverse.
- A bound portal resolves `regclass` and enum parameters at its Execute. `NOWAIT` may take a committed row for locked if Parse or Bind took the snapshot long before.
- A data primary that runs through an [exchange of the managers' directories](lost-manager-state.md) accepts reads and aborts from the other history until its first heartbeat.
- PostgreSQL gives 23503 when a transaction updates a row twice that violates a `NOT VALID` foreign key. Here both updates succeed.
- `UPDATE t SET code = code - 1` on a unique column can give 23505, depending on the order of the groups, where PostgreSQL succeeds in insertion order.
- One random statement gave 40001 for 23503, beside `ON DELETE SET DEFAULT` and `ON UPDATE CASCADE`. One with nested locking `WITH` queries updated another row.
- `EXISTS (SELECT FROM u WHERE t.a::int > 1 AND t.a <> 'text')` gives 22P02, where PostgreSQL tests the comparison first.
- `RANGE '1 month' PRECEDING` differs at a month's end, where PostgreSQL never moves a frame's start back.
- Records with different field types are compared without 42804 by operators, by `INTERSECT` and `EXCEPT` of record columns in a view, and by set operations on computed records.
- PostgreSQL refuses the dump of a view with a `record` column or a `bigint` subscript of `jsonb`, and of a view of 0.1.0 that selects a field by a column alias or has a `regclass` literal without a schema.
- A released view's `timestamptz` literal without a zone stops following the session's time zone after a restore. Its `NULLIF` in an unused `WINDOW` clause is dumped without a cast.
- `EXECUTE` under a driver's row limit omits the errors and the `nextval()` calls of its later rows. `epoch PM` is noon, and midnight in PostgreSQL.
- If `host` is edited without raising `generation`, another node's relay can forward for the old machine.
- Equal random delays on all links may rarely make `PrimaryPlacement` hand over: 1 of 1,500 simulated seeds did, with a [version of the routing code](bugs/links/paused_local_relays_delay_failover.md) that was not kept.

## Stops, hangs and needless failures

- With one member damaged, one log lost and the third shorter, a group stops even if the missing entries were uncommitted.
- Two reads that crash primaries in turn, or one that does so after widely varying times above 30 s, are repeated until they are canceled.
- A cluster of 70 nodes does not start on half a core. With under 40 file descriptors, a starting node can abort.
- A portal with `LIMIT` and `FOR UPDATE`, but no `SKIP LOCKED`, locks all its rows at the first fetch.
- At load averages of 100 to 300 on 32 cores, the wallet on 64 groups fell up to 10 minutes behind a rate of 1,500 a second.
- Over 200 event loops at their limit of table locks can exceed a message's size.
- With 10% packet loss on a primary's host, half of the handovers took over 10 s.
- Writers that overlap without end and each idle for over 8 s starve DDL. Recorded histories on an overloaded machine had lock and DDL waits of 15 to 29 s, and delays of 1.1 to 1.4 s on groups without a fault.
- An upsert upgrades its lock if the unique value changes after its probe. Clients that take `FOR SHARE` and then update had 171 deadlocks for 3 commits.
- A lock timeout in some waits of an automatic retry fails the first statement, before its savepoints exist. With session-level locks, retries of DDL, or on a contended row, can take 20 s.
- A kill during the compaction after `DROP TABLE` left its 96 MB until the next drop. Continuous `COPY` may starve the sweeps, and a start with a damaged store may load the whole retained log.
- `DROP`, `TRUNCATE` and `ALTER` succeed under the session's own open cursor, where PostgreSQL gives 55006. In 1,500 random cases the cursor kept its rows, but a portal that locks all rows at its first Execute sees earlier DDL on its tables.
- A rolled-back `TRUNCATE` of an empty table gives 40001 to an older transaction that writes it and then reads.
- A pipeline that resumes an earlier portal is not retried as a whole. A deferred commit ignores timeouts for 1 s.
- With only the primary's host at 25 to 35 Mbit/s, rows of 6 MB stopped writes for 6 to 8 s. A DDL statement of 15 MB at 100 Mbit/s delayed a write for 10.6 s.
- A link that another node of the host fills can cause a handover. An overloaded machine had seven handovers for slow round trips in 200 s.
- Decoded fragments of up to 32 MiB and decoded definitions are not charged. Canceled regular expression matches run to their end.
- `COPY ... WHERE` refuses `schema.table.column`. `PREPARE ... AS SELECT ... INTO` gives 42601, and `COMMENT` on a view's column 42809.
- With `query_memory_mb = 64` and `spill_limit_mb = 1`, a backup could not check a unique index over values of 6 MB, and exited with 1. A restore of 5,000 empty tables took over 240 s.
- Under faults, `cluster verify` twice exited with "no longer retained". A lost coordinator explains that, but a data failover was not ruled out.
- `verify` reports that an address belongs to another node if `replace-member` reuses its ports during the check.
- Numeric `gcd` and `lcm`, and `btrim(bytea)`, give 42883. Generated columns refuse `quote_literal()`. `0.0001 ^ -1.25` has another scale than in PostgreSQL.
- After an upgrade, each scan of `pg_attribute` binds the earlier views that read a table and have `GROUP BY`. A view with `'2024-03-04-05:00'::text::timestamptz` gives 22007.
- `GROUP BY i + $1::checked_domain` gives 42803, as does the dump of a grouped view with `NATURAL JOIN (TABLE t)` after a column has changed.
- After an upgrade from either release, a view with `(ARRAY[a, b])[1:2][1]` gives XX001. Inserts into a table with such an expression in an index gave 0A000 in one run, and succeeded in another with integer columns and constant bounds.
- After an upgrade from either release, a view that casts text such as `'4/3-2024'` to `date` gives 22007.
- In SQL simulation seed 305121 of 6840979, the final transaction that locks all rows does not commit within 10 s. The cause is unknown.
- Under faults, two transactions waited 20 s for an advisory lock whose holder ran `CREATE INDEX` and got 40001.
- Trailing spaces in the files `password` and `cluster.key` silently become part of the secret.
- SQL simulation seed 3187 of 45c4b11, a writer that starves behind DDL, was not diagnosed and has not recurred.

## Tests

- No suite of the mutation run detects five of its 156 entries: "A member that lost committed entries elects no log without them", "A counter operation depends on its owner's definition",
  "An online build that loses a deadlock releases its builder's locks", "Index entries are passed on with their row" and "The lost primaries of a waiting request do not end its retries".
- DDL or a lock before a transaction's first query renews its snapshot, while the SQL simulation's checker assumes one snapshot.

## Slower than 45c4b11, each measured at most once on a loaded machine

- A correlated `EXISTS` with a volatile function: 16 to 30 times.
- A join of 100,000 rows to a `DISTINCT` or `string_agg` subquery: over 8 s instead of 3.3.
- `regexp_replace` with groups: 4 to 6 times.
- Concurrent DDL: 30 to 40%.
- Whole transactions that take another advisory lock before a contended one: 2 to 3 times, and one client can starve.
- Two cascades that reach conflicting keys alternate row by row, which is quadratic without indexes.
