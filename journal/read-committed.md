# READ COMMITTED

## Problem

`READ COMMITTED` ran as snapshot isolation, so applications without a retry loop failed with `40001`. f3ce196b has a first version and its own journal entry, with
error rates of 41% for a queue and 72% for idempotency keys. This is a port of it by hand.

## A statement that meets a newer version

| Option | Verdict |
|---|---|
| PostgreSQL's way: check the changed row again, and keep the snapshot for the others | The statement sees a part of a transaction, against P2. Not built |
| Fail at the first newer version, and run the statement again | A scan of a busy table meets another one in every run. Not built |
| Lock first, and run again only after an unlocked read, with the locks kept | Chosen |

Kept locks alone do not bound the runs: rows that are inserted and then updated during each run starve a slow statement, which f3ce196b missed. From the second
repetition on, a statement reserves new rows as a whole transaction does (`SlowStatementFinishesBesideUpdatesOfNewRows`).

Only requests inside a run lock first. Whatever bypasses the loop, such as `CREATE TABLE AS ... FOR UPDATE`, gets the rules of snapshot isolation and at worst `40001`.

## The round trip to the manager

| Option for a statement that locks all that it reads | Verdict |
|---|---|
| Take a snapshot, then run, as in f3ce196b | Two sequential round trips while earlier locks are held |
| Run under the loop's cached snapshot, and ask nobody | A deposed primary returns an old balance or a false constraint violation, and an old catalog resolves a name to the wrong table (`CachedSnapshotHidesNeitherARowNorATable`). Only a lease could exclude that, and no safety argument may depend on a clock |
| Run under the cached snapshot, and confirm beside the run | Chosen. One confirmation serves all statements that had arrived before it |

f3ce196b needed no later snapshot after a newer version if the statement used one group. That is wrong for two keys: a deposed primary can learn of a late commit to one, and miss an earlier
commit of its successor to the other. The exemption now needs a single key.

## Errors that PostgreSQL would not give

- `SELECT ... ORDER BY id FOR UPDATE` locked its groups in parallel. It closed a cycle with a younger transaction that locked the same rows one by one in that order, and the younger one got `40P01`.
  Now the parallel statement is the victim, and runs again. Its coordinator decides that when a probe returns, so the data nodes needed no change. Each such cycle still costs at least the 10 ms before the first probe.
  That was not enough: the ledger test still got `40P01` in one of two runs, probably from a cycle of three whose parallel member sees only a probe that has not returned yet. Such a query now locks one row at a time.
- The guess that a victim without locks leaves no cycle behind was wrong for shared locks. Two victims took theirs back in turn, so the writer never got the row: a livelock, which a model-run test found.
  A victim now first waits for the row at which it has lost. With a timeout that started at 20 ms, 20 sharers still delayed the writer by 18 s, so it starts at 1 s.
- An older whole transaction with parallel requests caused the same false `40P01`. It now aborts itself, and is retried, when one victim has returned four times.
- A real deadlock looked like a false one if its victim locked on several groups, or another member held a retry's reservation. The victim ran 32 times, and the row's waiters stalled for about 5.4 s each time:
  42 of 105 random statement mixes on 2 to 5 rows had a latency above 1.2 s. A reservation now yields like a parallel request, and a victim that loses 6 times to one initiator, without reordered locks of its own, reports the deadlock.
  Only the oldest member of a cycle yielded, so a parallel member elsewhere still failed the victim. A victim now passes every second probe on. An oldest member that yielded without a bound stalled one mix, so it aborts at most 8 times.
- A writer that waited 20 ms for DDL while another waited for its row was aborted as a possible deadlock. At this level it waits 1 s, PostgreSQL's `deadlock_timeout`. Longer DDL still aborts it.

## Cursors

A cursor that locks at each fetch cannot run again once it has returned a row. It would have to fail with `40001` or mix snapshots, so at this level it locks all rows at `DECLARE`.

## Checks

The interleavings of `tests/cluster/isolation/read_committed.txt` gave PostgreSQL's results at their first run. The SQL simulation hit an assertion in 42 of its first 180 seeds: a first statement under a
provisional snapshot also entered the loop. After that fix, seeds 1 to 600 passed.
