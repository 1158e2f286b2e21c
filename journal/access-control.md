# An audit log, access controls and encrypted backups

A platform team's trial of 0.5.0 found no record of a login, a grant or a read of a card table. Thirty wrong passwords gave one log line, on-call staff had to be superusers, and a reporting
role removed its own timeout. [The manual](../docs/access-control.md) has the result.

## The audit log

| Question | Chosen | Rejected |
|---|---|---|
| Where records go | Daily files that nothing removes | The node's log keeps 64 MiB, so an intruder could rotate a record away. A table would roll back with its transaction |
| Who selects events | `cluster.toml` | A superuser could turn a stored setting off, and a failed login has no settings |
| How tables are chosen | A grant to `snapshard_audit` | A table option needs a stored field, DDL and a form for `pg_dump`. A grant has all three |
| Calls on a data node | A plan with a chosen table is not delegable | Records in the response would need a message, and a rule for declined calls |
| The outcome of DDL | A record after the statement, and one after the commit | One record after the commit is lost if the coordinator crashes between the two |

The decision is made when a statement is planned, so any other statement pays one test of a flag. Coordinator CPU for each prepared point read, with pgbench, 16 clients and one event loop,
on a shared machine at a load of about 45, in three alternating runs:

| Audit role | µs |
|---|---|
| None | 17.2, 16.4, 17.9 |
| Has another table | 18.1, 18.9, 17.7 |
| Has this table | 23.9, 25.6, 24.4 |

The first two rows run the same code, so their difference is noise. Each record opens and closes its file. That is part of the 7 µs, and spares a signal for log shippers.

Two mistakes: the first version recorded every failed DDL as successful, because `co_return` had moved the status before the destructor read it. And it let a client without a password write
without a bound, which the old limit of one line a second had prevented. The delay after failed logins does not help there, because each new name starts at zero.

## Logins

- PostgreSQL's `auth_delay` delays only the error, so a guesser can hang up after a few milliseconds, or open more connections. Here the check itself waits. The count is for a user and a host: one for the user alone would let anybody slow that user's logins.
- A connection limit asks all coordinators at each login. A count at the manager would need to expire the sessions of a crashed coordinator. The price is that an unreachable coordinator's sessions do not count.

## Column grants

The binder already logged each use of a column by name, for the dependencies of views, so the check is in that one function. `COPY TO` and `MERGE`, which copies its source's columns, bypassed that log and needed a line each.
Forty random DDL runs with column grants were compared with PostgreSQL, and restored from a backup and a dump. One differed, in the documented rule for the name of a partition's foreign key.

## Limits

A limit for each statement can deadlock: a transaction that holds a row waits for the slot of a statement that waits for that row. So the unit is the transaction, and it waits before it has a snapshot.
The first memory limit only capped `work_mem`, so `array_agg()` could still take half of a node's query memory. `snapshard.max_query_memory` replaces it. A computation's checkpoints compare its existing
memory count with the limit, which travels in the unused high bits of each fragment's budget, so a request without a limit has the same bytes as before.
That count also keeps what the session frees outside a computation. Resetting it for each statement would let cursors exceed the limit, and never resetting it would fail long transactions. So each execution records its own part.

## The independent review

A model-run review compared about 160 statements under column grants with PostgreSQL 15, and tried about 70 for missing or revealing audit records. It found these, which now have tests:

| Finding | Cause |
|---|---|
| `BEGIN; REVOKE ... FROM snapshard_audit; SELECT ...; ROLLBACK` left only the record of a revocation that never committed | The check used the transaction's own catalog |
| A change feed sent a chosen table without a record | The records were written at its start, and a publication can grow |
| A transaction that began with Describe or Close skipped its role's queue | Only Query, Parse and Bind took a ticket |
| With a limit of one transaction, the holder of an advisory lock waited behind the lock's waiter | The ticket ended with the transaction, and the lock did not |
| `excluded.column` needed no privilege, and `information_schema.columns` listed columns without one | Both differed from PostgreSQL |

It found no fault in the time limit, the upgrade from 0.5.0, or the encrypted archive with a standby, a promotion, S3, expiry, `recover-group`, and wrong or missing keys.

## Encryption

An archive writes an object for each group every 500 ms, so 1,000 groups reach GCM's limit of 2^32 random nonces in 25 days. Each file therefore has its own key, from a random salt.
The archive skips or replaces a damaged object, so a wrong key must not look like damage, nor the reverse. The header has a key ID and a checksum for that.

A logical backup of 2 million rows (41 MB) took 0.41 to 0.44 s of the command's CPU without a key, and 0.43 to 0.44 s with one.
