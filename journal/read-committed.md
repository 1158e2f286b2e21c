# READ COMMITTED

## Problem

`READ COMMITTED` ran as snapshot isolation. A trial with an application that has no retry loop got errors on 23% of its queue polls and on 71% of its racing idempotency inserts.

## Options

| Option | Verdict |
|---|---|
| PostgreSQL's way: check the changed row again, and keep the snapshot for the others | The statement then sees a part of a transaction, against P2. The recheck also needs the whole plan where the row is, and a join may run on other groups. Not built |
| Fail at the first newer version, and run the statement again | A scan of a busy table would meet another one in every run. Not built |
| Treat the statement as a [whole transaction](whole-transactions.md): lock first, and run again only after an unlocked read | Chosen. The data nodes needed one flag, and a rollback that keeps locks |

A locking plan already did all its work before its first row. So the repetition is a wrapper around its first read, and the protocol code, cursors, `COPY` and `EXPLAIN ANALYZE`
know nothing of it. DDL needed no new rule either: a transaction's first query already renewed its snapshot after a table lock, and now every statement counts as the first.

## What had to differ from a whole transaction

- **No chains.** The abort of a predecessor aborts its dependents as a whole, which only a retry of the whole transaction can hide. A transaction that has arrived whole therefore stays
  whole at this level while its statements lock all that they read.
- **Deadlocks of parallel requests.** Two `UPDATE`s of the same rows on two groups can each win one group, where PostgreSQL locks in one order. The victim releases the statement's locks and runs again.
  If it holds earlier locks, the cycle may be real, and no node knows: it gets `40P01` after 32 repetitions.
- **`SKIP LOCKED`.** A poll walks over the jobs of the other workers, one round trip each, and some of those commit meanwhile. Such a row was locked while the statement ran, so it is skipped.

## Measurements

8 psycopg clients without a retry loop, on 2 groups and 2 coordinators over loopback, for 3 s. Other jobs kept the load average near 50 on 32 cores, so only the proportions mean something. Three alternating runs each:

| Transaction | Snapshot isolation: commits, and `40001` | READ COMMITTED |
|---|---|---|
| Poll with `SKIP LOCKED`, then delete the job | 1,224 / 1,243 / 1,817, and 41 to 42% | 1,480 / 1,699 / 2,119, and none |
| Read a global unique key, insert it `ON CONFLICT DO NOTHING`, read it again | 625 / 751 / 1,037, and 72 to 74% | 1,544 / 1,743 / 3,008, and none |

The rule for `SKIP LOCKED` by itself, in four alternating runs: without it 35 to 44 statements ran again per 100 polls, and with it none. The commits were 4,155 to 5,215 against 4,464 to 5,210, which is within the noise.
The guess that polls would hardly finish without it was wrong at this size.

## What the checks found

The interleavings in `tests/cluster/isolation/read_committed.txt` gave PostgreSQL's results at their first run. The SQL simulation then crashed a coordinator in 2 of 400 seeds. A whole
transaction that failed under a savepoint became interactive through a call whose status was ignored because it could not wait. The new level had made it wait.

Longer series found two more, each in about one seed of a thousand:

- The victim of a deadlock released only the locks of its statement's last run, and met the same cycle forever.
- A whole transaction that still waited for a row 20 s after its first retry got `40001`. It now gets one more attempt, statement by statement.

At first, none of 24 seeds noticed the mutation that never repeats a statement: the workload's updates found their rows by key, which a data node repeats by itself. Half of its two-row transfers now scan.
