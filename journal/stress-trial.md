# An independent stress trial under a memory cap

Model-run, by a tester that had not written the [preemption and the memory limits](statement-preemption.md).

## Method

One group and one coordinator with one loop, `query_memory_mb = 1024` and `cache_size_mb = 512`. A watchdog killed any node whose
anonymous memory exceeded 2 GiB. 56 cases ran beside a wallet load of 200 transactions/s and one open write transaction, which had to
commit afterwards. The machine's load average was 90 to 170 on 32 cores, so turns are given in **CPU time of the loop's thread**. A
preloaded library sampled the stacks of long turns, and of turns that blocked in a futex. One run each.

## What failed

| Case | Before | Change | After |
|---|---|---|---|
| 12 open insertions of 300 MB | Primary killed | Inserted rows spill after 4 MiB, not only after 4,096 rows | Peak 553 MiB |
| 1,000 open updates of 3 MB | Primary killed | Writes and locks are charged to the query memory | 53200; 979 MiB |
| An `IN` list of 7 million; 100 texts of 15 MB | Coordinator killed | A text is charged before it is parsed | 53200; 1,302 MiB |
| 80 parameters, or 90 unfinished `COPY` rows, of 30 MB | Coordinator killed | Input buffers are charged | 53200; 1,139 MiB |
| jsonb of 40 million elements; a `to_char` template of 100 MB | Coordinator killed after the timeout, by the abandoned call | Charges and checkpoints per element | 486 MiB |
| 200 savepoints over 30 MB of variables | Coordinator killed | Each copy is charged | 53200; 1,010 MiB |
| 10,000 patterns with `\w{200}` | Turn of 34 s; session expired | Large patterns compile off the loop, and never during planning | Under 20 ms |
| 400 casts to `char(10000000)`; a chain of 400 casts | 2.2 s and 1.6 s; session expired | Not folded during planning | At most 22 ms |
| 200 sessions plan a join of 300 tables | 13 s; session expired | Texts from 4 KiB are parsed and planned in scheduler slices | 122 ms |
| 12 sessions insert rows of 32 MB | Turns of 355 ms (coordinator) and 151 ms (data) | Output is queued in parts of 1 MiB; large requests wait for the link | 56 and 116 ms |

The parts alone gave the coordinator 33 and 75 ms in two runs. In one of those the open transaction lost its state on the group; the logs
were not kept. That led to the wait for the link, after which one run was clean.

Parsing and planning took 145 bytes per token for `VALUES`, over 150 for an `IN` list, and 1.6 kB for each `SELECT 1;`. libpg_query cannot be
stopped midway, so the charge is an estimate in advance. RE2 cannot be stopped either, so a match is refused by its worst case, although its DFA
would finish most such matches quickly.

## The loop waited for a scan thread

The guess was a cache lock held at nice 19. The samples showed `pthread_cond_signal()` in `Worker::Submit()` instead, for up to 140 ms a turn:
glibc 2.36 blocks there until a waiter that was signalled earlier has run. Submissions, completions and posts now use an atomic list and a
semaphore. A unit test suspends a worker in a signal handler; it hangs on the old code. Readers of a cache page now share its lock, which was
not measured by itself. The turn of a second was not reproduced.

## On an idle machine

`benchmarks/interference.py` with its defaults, 32 cores of an AMD EPYC, at f37deb1, one run. Transfer p99 in ms:

| idle | disconnects | wide-select | wide-backup | wide-insert | huge-value | wide-sort | slow-delete |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 5.8 | 9.1 | 10.8 | 9.1 | 24.3 | 9.6 | 9.6 | 14.1 |

| hot-parent | slow-numeric | running-string-agg | many-readers | logins | wide-create-table | drop-tables | large-update |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 18.9 | 9.1 | 7.7 | 20.0 | 14.3 | 20.2 | 11.1 | **100.4** |

The update had no turn above 17 ms, but hundreds of 5 to 9 ms in a row, each of which released 8,192 locks. b9cd83e releases 512.
Three runs at cd8cdb1, which also has unrelated changes, then gave 28.9, 25.9 and 25.3 ms; the worst single second had 53 ms.

## What remains

- **A 160 kB statement with jsonb literals of 18,000 numbers like `1e131071` still holds a loop for over 17 s.** The binder converts
  literals outside any computation.
- Parsing and planning are paced, but not preempted. Logins wait in the same queue: behind the 200 joins, for over 10 s.
- Each copy of a 32 MiB log record is one step, and `set_config()` copies all variables (a turn of 564 ms with 30 MB of them).
- A data node's loop still blocked on an allocator arena beside 1,800 scans (up to 40 ms), and on the cache's locks beside writes of
  32 MB rows (280 ms), both in wall time.
- 1,800 clients that do not read their results fill a primary's query memory, and other scans then get 53200.
