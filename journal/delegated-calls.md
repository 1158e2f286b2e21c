# Delegated calls

A function ran on its coordinator, with a round trip for each query, and held its locks through all of them. A call whose rows are on one group now runs on that group's primary.
`src/datanode/calls.md` describes the protocol. `tests/models/call_reads.py` models its read rule; the model was written after the code.

## Where TPC-C's time went

Stand-ins on the earlier build: 12 warehouses, 4 groups, 128 clients, round trips of 2 ms, 10 to 12 reserved cores, one run each.

| Variant | Transactions/s |
|---|---|
| Unchanged | 922, 914 |
| Payments select the customer by ID | 854 |
| Payments have independent statements | 811 |
| No update of the warehouse row | 918 |
| `w_ytd` is reservable | 961 |
| No deliveries | 1,445 |
| No deliveries, and payments join the chains | 2,437 |

A delivery takes 70 round trips under its locks. So no remedy for the hot columns alone helps, and the interpreter had to move to the data.

## Decisions

| Question | Decision | Alternative |
|---|---|---|
| Which calls qualify | The coordinator learns it from four calls | A declaration, which applications would have to add |
| What the primary receives | The catalog, from which it plans with the same binder | Encoded plans: a second encoding of every coordinator operator |
| An error, or an unsupported statement | The call is undone and runs again on the coordinator, so the error is the coordinator's | Error contexts and notices in the data protocol |
| A read without a lock | Validated against the overlay after the call's predecessors; on failure the call is repeated | A snapshot from the manager for each query: a round trip again |

## Measurements

With round trips of 2 ms, as above, the first version measured 1,753 transactions/s in its first run and 2,426 in its second. 84% of the calls were delegated, 3% declined and 1 to 2% outdated.
The final version measured, in one session and in this order, 1,819 and 2,583 with delegation, 729 without, and 2,423 with it.

Without a delay, on an idle machine with 32 cores: 24 warehouses, 128 clients, three rounds of 4 s. In each round, the run with delegation came first, which may favor the other.

| Groups | With delegation | Without |
|---|---|---|
| 4 | 5,601, 6,605, 7,429 | 7,379, 6,651, 7,714 |
| 12 | 8,096, 8,371, 9,031 | 6,197, 7,380, 8,121 |

PostgreSQL, on another machine of that type, measured 5,465, 9,146 and 6,916 with 64 clients, and 4,278, 6,140 and 7,167 with 128. The best runs are equal, which misses the target of 2 times.

## Independent test (model-run)

A model that had not written the code read it, and ran these with scripts that are not in the repository.

| Test | Size | Result |
|---|---|---|
| Statements in a function, on PostgreSQL, delegated, and on the coordinator: privileges, policies, settings, triggers, partitions, limits | About 130 | Faults 1 and 4 |
| Increments with `IN` and `ON CONFLICT`, beside PostgreSQL | 223 schemas, 5,500 increments | Equal |
| Histories on ten hot rows near zero: five functions, increments, locking reads and retries, under kills, pauses, partitions and DDL, two of them with resizes | 3 runs of 45 s, 87,000 commits | No violation. The first showed the repetitions below |

1. **The primary searched `public` before the caller's `search_path`.** The decoder appends to a container, and that member's default is not empty. A call could use another schema's function, also with the privileges of a definer. Only a table left over from another test revealed it.
2. A loop without an expression, or a query with few result rows, had no limit on the primary. A call now has 50 ms of the loop.
3. The primary's `53200` reached the client, although its coordinator may have had the memory.
4. In `stable(volatile())`, the stable function saw the other's writes. The coordinator had that fault too.

## Calls that read what earlier holders wrote

"Lock the account, and sum its entries" was outdated by every earlier holder. Each waiter ran again, and only one of each round succeeded: the first history had 19,761 repetitions for 7,367 calls.
The primary now restarts only that query, under all the commits that it knows. The later histories had no repetition.

Calls/s on one row in the simulation, where computation takes no time, and the repetitions for each call. Ranges of three runs of 1 s.

| Clients | On the coordinator | The call is repeated | The query restarts (chosen) |
|---|---|---|---|
| 2 | 194 to 195 | 279 to 288; 0.9 | 349 to 359; 0 |
| 8 | 192 to 198 | 237 to 239; 5.1 | 357 to 361; 0 |
| 32 | 202 to 211 | 220 to 223; 8.5 to 9.8 | 344 to 347; 0 |

Waiting for the writers of unknown status would give a list of the manager, but a reader could then wait for an idle client's early prepare. So they count as in flight, and the validation decides.

## Calls across groups

A call whose queries have their own snapshots kept its rows until its decision. It now passes the contended ones on when its commit starts. In the same simulation, 16 clients pay into one row, and some of them also update another account, mostly on the other group:

| Such clients | Calls in 1 s, before | After |
|---|---|---|
| 0 | 2,985 to 3,081 | 3,005 to 3,132 |
| 2 | 984 to 1,184 | 1,468 to 1,477 |
| 5 | 841 to 857 | 1,039 to 1,107 |
| 16 | 399 to 404 | 444 to 460 |

For TPC-C the gain was within the noise. With 128 clients and 24 groups on one machine, single runs of 4 s had 6,884/s without it and 7,151/s with it.

## What stands in the way

- A primary has one thread. A transaction of TPC-C takes 400 to 480 µs of it on a busy machine, with or without delegation, so the choice to delegate need not know that load. The profile is flat: 18% is the kernel, 11% the search for cache pages, and no other function has 3%.
- The 24 warehouses hash unevenly. The busiest primary's loop was 75% busy at 5,800/s on 4 groups, 66% at 7,900/s on 12, and 62% at 7,200/s on 24. So it bounds the rate at about 12,000/s, and twice PostgreSQL's best run is 18,000/s.
- A commit took 4 to 13 ms in those runs, in which up to 75 logs shared one disk and the host withheld up to a fifth of the CPU time. Without any transaction across groups, the best of five runs had 8,656/s.
- A query on the coordinator still waits until a row's chain has drained, which halves the rate above with two such clients. Calls under snapshot isolation or in an interactive transaction are not delegated.
