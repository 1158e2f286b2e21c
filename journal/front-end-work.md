# Bounding parsing and planning, and evicting unread results

## Problem

The [stress trial](stress-trial.md) left a 160 kB statement that held a loop for 17 s in the binder. Only texts from 256 KiB were planned on a
thread, and a prepared statement was always planned again on the loop. The size of a text does not predict its cost: it can name a view, or
contain `1e131071`.

## Options

Only the last was built, so the others have no numbers.

1. **Plan on a fiber.** Every loop of the planner needs a checkpoint, and a forgotten one holds the event loop.
2. **Plan every new statement on a thread.** That adds two thread switches to a small statement, and a pipeline's requests no longer leave together.
3. **Try on the loop with a bound, then start again on a thread.** One checkpoint anywhere suffices to notice a large statement, and the few
   primitives that create or visit a node have one. About half a millisecond is wasted. On the thread the same checkpoints end a cancelled job,
   and read jemalloc's counters, which are exact there because the thread runs nothing else.

DDL still binds on a fiber, because its editor uses the session. It needed several more checkpoints, as option 1 predicts.

A coordinator's CPU time for a pipelined point read, in three alternating runs on a heavily loaded machine, and with unrelated changes between the two builds:

| us | Prepared | Unnamed, cached text | New text |
|---|---|---|---|
| Before | 10.5, 11.4, 12.3 | 10.6, 9.1, 12.8 | 25.5, 19.8, 29.8 |
| After | 10.9, 11.0, 11.2 | 11.8, 9.4, 12.1 | 23.4, 31.7, 30.7 |

The noise would hide a change of 20%.

## Further long turns

A preloaded library sampled the stack of each turn above 8 ms, over about 45 kinds of statement. Wall time, one run each, at a load average of 25 to 60
on 32 cores. "Before" already has option 3, and `SET` that shares the other variables (500 values of 60 kB: no turn above 3 ms).

| Case | Before, ms | Cause and change | After, ms |
|---|---:|---|---:|
| `COPY` of a line of 30 MB with escapes | 224 | Checkpoints | 23 |
| 500,000 rows inserted next to a row of 26 MB | 145 | The loop waited for a cache page's lock while each change copied that row. It now has its own page | 7 |
| A search path of 30,000 entries | 117 | A checkpoint | 5 |
| The text of a view with 100,000 constants | 113 | The scanner runs off the loop | 17 |
| Dropping 16,000 prepared statements | 109 | Freed in the background | 8 |
| A transaction that creates 4,000 tables | 83 | `PersistentMap` inserts in place, which gained little | 70 |
| Freeing an array of 3 million texts; a hash table of as many | 65; 47 | Freed in the background | 4; 6 |
| `EXPLAIN` of 500,000 constants | 61 | Runs as a computation, with checkpoints | 20 |
| `ALTER TABLE` with 1,000 actions | 38 | Old definitions are freed in the background | 8 |

The page lock was first taken for a descheduled thread, because it vanished when the case ran alone. It needed the wide row of an earlier case.

## Unread results

Each of 1,800 unread results is too small for its share to stop it. Failing a new one at a threshold would fail readers that do read, so the
oldest waiter is evicted instead, once the waiters hold half of the limit. A timer does that on each loop: evicting when a waiter arrives would hit
the active readers of one loop for the stalled ones of another. With a limit of 512 MiB the primary settled at 254 MiB. One scan of another session failed
during the initial burst, before any result counted as idle, and none of 263 afterwards. No point update failed.

The first version counted every waiter, also for the moment between two chunks. A reader that did read then tipped the total over the half, and
evicted the cursors of a transaction that was within its share. Only those that have waited 0.2 s count now. The figures above are of the first version.

## Lost primaries

A coordinator cannot tell a request that crashed a primary from one that was in flight. It now forgets a loss when the same request has finished
elsewhere, and allows a routine request a third primary. The price is that a harmful argument to a plan that has succeeded before reaches three.

## What remains

`benchmarks/interference.py` at d4866f0 ([figures](../docs/benchmarking.md#heavy-statements-beside-the-wallet)) missed 50 ms in both runs for `large-joins` and
`migrations`, and in one for `wide-insert` and `unread-results`. The causes were not measured. `large-joins` may saturate the machine with planner
threads, which have normal priority; `migrations` locks the wallet's own tables, and had no turn above 8 ms.

- Each copy of a 32 MB log record is one step: turns of 100 ms and more on data nodes, in `memcpy()` to new pages.
- A catalog change of thousands of tables is installed in one turn, and a manager releases 16,000 advisory locks in one (31 ms).
- A parameter of 3 million elements takes turns of 30 to 40 ms.
- A cancelled parse of a long text keeps its planner thread until it ends.
