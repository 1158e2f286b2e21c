# Defaults that only a note covered

A model-run review listed defaults whose risk only a sentence in the manual covered. Each is now safe, or is PostgreSQL's behavior with nothing safer known.

## Made safe: a backup omitted the other databases

`snapshard backup` printed their names and exited with 0, which a cron job does not notice. Failing instead would break each program that backs up one database of several.
So it now writes the others into subdirectories, before its `SHA256SUMS`. A program that loops over the databases should pass `--single-database`, or it copies each of them many times.
A restore still loads one database, because the others need a new database and a decision on roles. It names them.

## Made safer: sequences repeated values after a restore or a promotion

A repeated payment ID is a wrong result outside the database. PostgreSQL has the same risk: its log covers 32 values ahead, and a recovery to a time forgets the later ones.

| Option | Result |
|---|---|
| Issue a value only once the archive has its reservation | Exact. But `nextval()` would stop with the archive, and commits must not wait for that. Not built |
| Give each cluster a range, as for transaction IDs | Exact, but `serial` has only 31 bits. Not built |
| **Continue past the furthest archived position** | Exact for all that the archive has, also for a sequence that was dropped, restarted or set back after the target |
| Also skip what the source drew in its last minute | It needs a history of positions in the standby's `Progress`, and fails for a sequence that was idle. Not built |
| **Also skip 1% of the issued values, at least 1,000, at most 10% of the rest** | It needs no state. At a steady rate, it covers a lost second once the sequence is 100 s old, and 14 minutes after a day |

The margin is a heuristic, and the manual says so: a source that keeps running, or a forced promotion after a long lag, can exceed it. A logical backup knows nothing of its source's later values, as with `pg_dump`.
A restore of an archive below cluster version 6 moves no sequence, because a host with 0.5.0 would restore the same plan into another state.

## As in PostgreSQL: `pg_promote()` does not fence the source

PostgreSQL's manual, in [Failover](https://www.postgresql.org/docs/15/warm-standby-failover.html), leaves that to the operator: "you must have a mechanism for informing the old primary that it is no longer the primary".

| Option | Why it is not safer |
|---|---|
| The promotion writes a marker to the archive, at which the source becomes read-only | The source that matters is cut off from the standby's region, which has the archive, so it never sees the marker. And a rehearsal on a second standby would stop production |
| The source needs a lease from the archive | An outage of the archive would stop commits, and safety would depend on clocks |

Only a quorum across regions decides this. The clusters at least never share a transaction ID.

## As in PostgreSQL: Npgsql's retry policies repeat an unknown outcome

Npgsql's `PostgresException.IsTransient` lists `TransactionResolutionUnknown` (08007) beside `ConnectionFailure` and `SerializationFailure`; this was read in its source, not run.
Its `NpgsqlException.IsTransient` is also true for a lost connection, which is how PostgreSQL leaves a `COMMIT` unknown. So such a policy can pay twice on PostgreSQL too.

Another SQLSTATE would not help. 08007 is the standard's code for this case, and programs for 0.5.0 test for it. 40003 is in the class that other frameworks retry. And a coordinator's crash is still a lost connection.
A coordinator already reports 08007 only after it has failed to learn the outcome from the managers. Only an idempotency key makes a retry safe.

## As in PostgreSQL: lock, check, write does not hold for `FOR KEY SHARE`

Two transactions with overlapping snapshots each lock an account with 100, check its sum, and withdraw 100. The balance on PostgreSQL 15:

| First lock | Second lock | REPEATABLE READ | SERIALIZABLE |
|---|---|---|---|
| `FOR UPDATE` | `FOR UPDATE` | -100 | 40001 |
| `FOR UPDATE` | `FOR KEY SHARE` | -100 | 40001 |
| `FOR KEY SHARE` | `FOR UPDATE` | -100 | 40001 |
| `FOR KEY SHARE` | `FOR KEY SHARE` | -100 | 40001 |

Snapshard refuses the first row, so its promise goes beyond PostgreSQL's. Two holders of `FOR KEY SHARE` do not conflict, so no rule for that mode could make it a mutex.
Covering the mixed rows would make each foreign key check log a lock marker on its parent row, and fail transactions that PostgreSQL commits.
