# Table locks and advisory locks

## The problem

`BEGIN; ALTER TABLE ... ADD ...; CREATE INDEX ...; COMMIT`, which is what migration tools send, failed every time beside 100 transactions
a second: the optimistic rule aborts DDL whose scan has missed a write. Several tools also start with an advisory lock. The constraint was that a
transfer must not pay for either.

## Where the lock lives

| Option | Cost to each writer | Verdict |
|---|---|---|
| A shared lock on a table key in each data node's lock table | An entry per table and group, logged with each prepare; one key with thousands of holders | DDL would need every group up |
| Writers ask the manager | A round trip | No |
| The manager only rejects commits while the lock is held | None | Every running writer is aborted, and later ones do their work in vain |
| **Loops note their writers' tables; the manager tells the loops of a request and awaits their acknowledgements** | A list link per transaction; a test of an empty map per statement; 4 bytes per batch | Chosen. It is PostgreSQL's fast-path locking, with loops as backends |

Session expiry already fences a lost coordinator, so it also stands in for its acknowledgement and releases its locks. Advisory locks are
the same table without the acknowledgements.

## Two rounds

With one round, an idle open transaction blocks the DDL, and the DDL blocks all payments: PostgreSQL's best-known outage, and a regression from DDL that
never blocked. Withdrawing and repeating the request after a second was considered. It stalls the traffic periodically, and starves beside transactions
longer than the timeout. So the first round only waits for the writers that exist, and the second stops new ones. Both use the same code. A transaction that begins
during the first round and then idles can still block the table.

## The snapshot

A migration tool reads its version table first, so its snapshot precedes the lock, and the index must hold rows that the snapshot lacks.

| Option | Verdict |
|---|---|
| Move the snapshot if no table that was read has been written since | Sound, and the least code. Rejected because it breaks the stated promise that an interactive transaction's snapshot never moves |
| **Row work takes a snapshot of its own. The transaction's is renewed only before its first query** | Chosen |

After such a build, the transaction's own index has entries for rows that it cannot see. The grant therefore reports when the table was last written, and
a later read of it fails with 40001. The same rule closes lock, check, write for advisory locks, where PostgreSQL's REPEATABLE READ gives a stale sum: the manager
remembers the last 8,192 to 16,384 releases, and answers with an upper bound beyond them.

## Deadlocks

Waits are in three places: the manager, the loops and the data nodes. A transaction that asks the manager for anything reports its implicit locks
along with it, so the manager sees every cycle among requests. A client that holds a lock ignores the queue order, which leaves only waits for holders in the graph
and removes the need for PostgreSQL's queue reordering. A cycle through a row lock is visible nowhere. The first plan, to abort any waiter with row locks after a second, would
have failed writers behind every slow migration. Instead the loop asks the waiters' groups, and aborts only those for which somebody waits.
A writer is first checked after 20 ms, because the writers that queue on one row are aborted one by one: at a second each, the simulator found tables blocked
for over ten seconds. An explicit request is checked after a second, and its retry after a random delay, since two upgrades otherwise abort each other in turn.

A request names all its tables and is granted whole. With a request per table, dropping 4,000 tables would need 8,000 acknowledgements from each loop, and a
grant could close a cycle.
