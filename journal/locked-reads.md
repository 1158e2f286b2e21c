# Lock, check, write

## Problem

Two transactions each locked an account `FOR UPDATE`, summed its entries, and inserted a withdrawal. Both committed, and the account was overdrawn. The second
had taken its snapshot before it waited, and the first had not written the locked row, so nothing conflicted. PostgreSQL's REPEATABLE READ does the same, but
applications are written for its default level, where this is the standard way to be safe.

## Options

| Option | Verdict |
|---|---|
| Move the snapshot after the wait | An interactive transaction may have shown results of the old one. Not built |
| A committed lock conflicts like a write | Simple. But a third of the wallet's locks are holds, which write nothing, so its conflicts would rise by half. Not built |
| Fail only a transaction that has missed an earlier holder **and** reads something that it has not locked | Chosen. The wallet's transactions read only what they lock |

The primary must then know a row's earlier holders for as long as any snapshot misses them:

| Where | Verdict |
|---|---|
| In the primary's memory, with a version below which every row counts as locked | Every transaction that outlives the cleanup horizon, such as a person's in psql, would fail on its first `UPDATE` after a read. Not built |
| In the row's header | A lock would rewrite the row, and the stored format would change. Not built |
| As the deletion of a key that never has a row | Chosen. The log, the overlay, checkpoints and the history sweep already keep a deletion for exactly that long. Without a pinned snapshot it never reaches RocksDB |

Shared holders finish in any order, and their decisions reach the group in another. "The last marker in the log" was therefore wrong for `FOR SHARE`; the stored
marker has the highest commit version.

The wallet's conflict rate has not changed measurably. At 3,000/s with 30 hot accounts, over a delayed loopback on an overloaded machine, alternating runs gave
7.3, 6.7 and 7.6% before (f82de28), and 7.5, 7.6 and 6.5% after (9dbde0c).

## What went wrong

The simulator's new history check found that an insert which meets an existing row keeps its lock without having looked at the markers. It now looks.
An insert of a new row does not: that would cost a long bulk load two reads per row.

`WHERE id IN (1, 2)` with literals sends every key to both groups, and each group finds the other's key absent and unlocked. Such a statement therefore counts as an
unlocked read, which is safe and can cause a needless 40001. `id = ANY($1)` is split by group, and does not.
