# Preempting statements, and bounding their memory

## Problem

Operators yielded after 16,384 rows, a data node after 512, and a batch had 1,024. A row's cost and size have no bound, so
model-run trials found these:

| Statement | Effect |
|---|---|
| `SELECT *` of 3,000 rows of 300 kB | A reply exceeded the link's limit. The assertion stopped the primary, and the resent read its successor |
| `DELETE ... WHERE body ILIKE '%refund%'` on 1,500 rows of 200 kB | 10 elections in 13 s |
| `sum(exp(ln(g::numeric)))` over 200,000 rows; a running `string_agg` | A coordinator's loop was held for 2 s and 32 s, and its manager session expired |
| A sort of 2,000 rows of 14 MB | Ignored its timeout for 128 s, and ended in `bad_alloc` |

The time slice also belonged to the statement, so 300 readers made a turn of 300 slices.

## Options

Only the last was built. The others were rejected from reading the code, so they have no numbers.

1. **Check the clock in each operator's loop.** Every loop needs state to resume from, and nothing bounds one expression.
2. **Move a long statement to a worker thread.** The kernel then preempts all code, also code that nobody thought of. But the
   coordinator's operators own streams and call into the session, so a cancellation would have to wait for the thread or detach
   all that. A locking request returns to the loop for each row. And the first slow call still runs on the loop.
3. **Fail a slow evaluation, and repeat it asynchronously**, as a store read that would block is. Join conditions, checks, index
   expressions, scan keys, aggregates and windows all evaluate synchronously, and each would need a second form.
4. **Resume the statement's coroutines on a fiber.** A checkpoint anywhere in synchronous code can then suspend it. It stays on the
   loop's thread, so nothing becomes shared. `Condition` remembers the computation of its waiter, so operators need no change to
   return to a fiber after input.

A fiber for each statement would be simpler still, but 20,000 waiting transactions would hold 20,000 cold stacks. Here a fiber is
occupied only while code runs or is preempted.

A checkpoint could return a `Status` instead of throwing. Comparators and encoders have no way to return one, and constant folding
discards errors, after which a cancelled request would go on to lock rows.

Functions have no checkpoints, except those that are worse than linear (`LIKE`, trimming, jsonb containment). A call is moved to a thread
by the size of its arguments, or of its result for `repeat` and the like. Array subscripts and a few others are exempt: a loop over a
large array would otherwise switch threads for each element.

**Memory** is one counter for each process. A limit per statement alone does not bound the sum. A limit on the sum alone fails whoever
comes next, usually not the consumer that caused it. So a consumer fails when `total + own > limit`. Spilling earlier under pressure was
rejected, because the order of a fragment's rows must not depend on the node that runs it. The allocator's own per-thread counters
would cover every allocation, but a chunk is allocated inside a computation and freed outside it, so a long stream would drift.

## Measurements

The machine had 32 cores and a load average of 55 to 140 from compilers, and the wallet's p99 without any heavy statement ranged from
19 to 213 ms. So wall time could not show a turn of 5 ms. The table has the longest turn in **CPU time of the loop's thread**, from a
preloaded library that wraps `epoll_wait()` and samples the stack of any turn above 8 ms. One run each, 2 groups, no compiler profile.

| Statement | Fibers alone (15c4da8), ms | Then wide values (43684b0), ms | What the stack samples showed |
|---|---:|---:|---|
| `exp(ln())`, running `string_agg`, a quadratic `LIKE` | under 4 | | |
| The `ILIKE` deletion | 18 | under 4 | jemalloc returning pages |
| One value of 240 MB | 1,160 | under 4 | Encrypting the whole row, and four copies of it |
| Reading rows of 32 MB | 143 | under 4 | The same |
| The sort of 14 MB rows | 68 | 11 | Copies into runs and blocks |
| Printing a jsonb of 2 million elements | 143 | 5 | Formatting on the loop |
| Inserting rows of 32 MB | 301 | 140 | Copies of one log entry |
| `UPDATE` of 8 million rows | | 154 | Rehashing the lock table, and growing the write buffer's vector |

The allocator was a surprise: freeing a transaction's 450 MB took 96 ms, because the freeing thread unmaps large blocks. It now has a
background thread. That change went in with the preemptible copies, and was not measured by itself; the insertion, which has no
preemptible copy in the log, shows about its effect.

The first guess, that checkpoints in the evaluator and in batches cover everything, was wrong. A second set of 19 statements found:
`variance()` of numerics with 60,000 digits (858 ms), sorting a list of 3 million keys (730 ms), an error that quotes 250 MB (879 ms),
decoding arguments (222 ms), jsonb sort keys (199 ms), and an argument of `EXECUTE`, which ran outside any computation (4,307 ms).
Each got a checkpoint or a limit. This is the cost of option 4 against option 2: code that is forgotten is not preempted.

**Short turns were not enough for 300 readers.** No turn took more than 21 ms of CPU, yet the transfers' p99 was a second. Each reader had one
chunk in transit, and a transfer's reply waited behind all of them on the link. A window of 256 KiB for large responses gave, in
three alternating runs of `interference.py --scenarios idle many-readers` at 1,000 transactions/s on one loop:

| | p99 beside the readers, ms | p99 without them, ms | Reads that finished within 6 s |
|---|---|---|---|
| No window | 975, not measured, 1,425 | 24, 35, 77 | 312, 331, 48 |
| Window | 295, 303, 195 | 58, 50, 36 | 0, 0, 299 |

The readers share the link equally, so they all finish or all miss the end. They are probably slower with the window; this machine
could not say by how much.

**Cost**, as shares of the nodes' CPU samples: the fiber and computation functions take about 0.3% under the closed-loop wallet and in
`sum(balance)`. Inlined counters are not included. `EstimateCallCost()` took 6% of a scan with integer arithmetic and 9% of one with
string functions, so calls with only inline values now skip it.

## What remains

The [stress trial](stress-trial.md) continues this work.

- A row is one log record, so each copy of a 32 MiB row is one step.
- Destructors cannot be preempted: freeing an array of 10 million values took 64 ms.
- A regular expression match that has been abandoned keeps one of its loop's four threads until it ends.
- A request is still repeated on one successor. One lost primary says nothing about the request, and reports must survive a failover.
