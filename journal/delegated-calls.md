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

## What stands in the way

- A primary has one thread, and spent 660 to 750 µs per transaction before this change, with a flat profile. Delegation halves the coordinators' CPU time, but adds work to that thread. The choice to delegate ignores its load.
- Calls under snapshot isolation, in an interactive transaction or across groups run on the coordinator, and hold their locks as before.
