# Suspected bugs

Model-labelled suspicions from reading the code or from a single run. None has a script yet.

## Lost data and wrong answers

- Foreign key actions follow key order, not insertion order, so a `DELETE` can give 23503 where PostgreSQL succeeds. A plain `UPDATE`, and an upsert from an unordered table, accept a transient duplicate.
- A portal that locks or writes starts at its first Execute, so it sees the writes since its Bind.
- Two short windows remain in which a write under old copies of the managers is [not recognized](lost-manager-state.md).
- Beside six loops of DDL, a failed `ADD CHECK` still refused a row after its error. Its removal gives up after 10 attempts.
- `RETURNING` that is read over several Executes reports the total count, and a portal in a failed transaction gives 34000 instead of 25P02.
- DDL that is rolled back to a savepoint does not fix the snapshot, so the first query can see later commits. The SQL simulation's checker rejects that (seed 109006 of 599d543).
- `UNION` compares rows with different field types without an error.
- A view of 0.1.0 with a whole-row reference returns other columns after an upgrade than after a restore of its old backup.
- A copy of a data directory from an earlier release has no logged term, so its lost commits are detected only by index.
- If `host` is edited without raising `generation`, another node's relay can forward for the old machine. Concurrent `replace-member` commands may overwrite each other's `cluster.toml`.

## Stops, hangs and needless failures

- With one member damaged, one log lost and the third shorter, a group stops even if the missing entries were uncommitted.
- A read that itself crashes primaries is repeated every minute until it is canceled.
- Clusters of 70 nodes on separate hosts did not start while starved of CPU, probably because of their route probes.
- A portal with `LIMIT` and `FOR UPDATE`, but no `SKIP LOCKED`, locks all its rows at the first fetch.
- The wallet on 64 groups under 55 faults had a p99 of 34 s, at load averages of 40 to 120 on 32 cores.
- Tens of millions of table locks on one coordinator can exceed a message's size.
- Writers that overlap without end and each idle for over 8 s starve DDL. Recorded histories on an overloaded machine had lock and DDL waits of 15 to 29 s, and delays of 1.1 to 1.4 s on groups without a fault.
- An upsert upgrades its lock if the unique value changes after its probe. Clients that take `FOR SHARE` and then update had 171 deadlocks for 3 commits.
- A pipeline that resumes an earlier portal is not retried as a whole. A deferred commit ignores timeouts for 1 s.
- With only the primary's host at 25 to 35 Mbit/s, rows of 6 MB stopped writes for 6 to 8 s. A DDL statement of 15 MB at 100 Mbit/s delayed a write for 10.6 s.
- A link that is filled by under 4 MiB/s per primary can cause a handover. An overloaded machine had seven handovers for slow round trips in 200 s.
- Decoded fragments of up to 32 MiB and decoded definitions are not charged. Canceled regular expression matches run to their end.
- `COPY` names no line for 22P05, and no column for a domain's violation. `PREPARE ... AS SELECT ... INTO` gives 42601.
- SQL simulation seed 3187 of 45c4b11, a writer that starves behind DDL, was not diagnosed and has not recurred.

## Tests

- The SQL simulation's recorder omits the statements after an 08007 that replaces all results of a whole transaction, and then reports their rows as never written (seeds 114784 and 115379 of 599d543).

## Slower than 45c4b11, each measured at most once on a loaded machine

- A correlated `EXISTS` with a volatile function: 16 to 30 times.
- A join of 100,000 rows to a `DISTINCT` or `string_agg` subquery: over 8 s instead of 3.3.
- `regexp_replace` with groups: 4 to 6 times.
- Concurrent DDL: 30 to 40%.
- Whole transactions that take another advisory lock before a contended one: 2 to 3 times, and one client can starve.
- Two cascades that reach conflicting keys alternate row by row, which is quadratic without indexes.
