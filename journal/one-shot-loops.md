# Loops of writes at READ COMMITTED

`marketplace` ran at half of PostgreSQL's rate on an idle machine, and at the same rate with 64, 256 and 768 clients: 1,533 to 1,604 scripts/s against 3,176. So locks bounded it, not CPU time.
Its metrics showed no trial and no commit dependency. Each call had lost its one-shot state before its first hot row, and held that row through its commit.

- `pay_order` lost it to a query over `unnest()`, and to an insert with an identity column.
- `pay_sellers` lost it to its `SKIP LOCKED` scan. It then took 76 round trips for 38 sellers, and waited about three times for a chain to drain. Payouts share their hottest sellers, so they ran one after the other, 20 ms each. Without them the rate was three times as high.

The shared machine was too noisy for a load that locks bound. So the options ran in the simulation: the benchmark's functions, 4 groups, 64 clients, 60 us for a packet and 600 us for a flush. Its first row is within 11% of the real rate.

| Change | Scripts/s, three seeds | Retries per script |
|---|---|---|
| None | 1,382, 1,434, 1,494 | 0 |
| A: queries without a table, and inserts with sequences, keep the transaction one-shot | 2,520, 2,674, 2,675 | 0.13 |
| A and B: a loop of writes makes it one-shot again | 2,495, 2,616, 2,822 | 0.15 |
| A and C: the insertions of a contended attempt are no lock inversions | 2,761, 2,899, 2,972 | 0.001 |
| **A, B and C** | **5,107, 5,169, 5,494** | 0.001 |

B alone gains nothing there, because nearly every payout then fails on a lock inversion. Without contention, it takes a loop of 40 updates after a read from over 40 round trips to under 25 (`ReadCommittedLoopTest`).

## Not chosen

| Option | Result |
|---|---|
| Lock priority for the holder of a row with a queue | 2,658 and 2,731 against 2,619 and 2,658, with A. The payout's time is its own round trips |
| No insertion ever counts as a lock inversion | 5,490 with one seed, which is within the range above. `UPDATE` of a mutex row followed by an `INSERT` of one key would deadlock on the first wait |
| The exemption only on a group that has itself reported a waiter | 4,762 with one seed |
| No confirmation before any insert with `nextval()` | Not built. A retry leaves a gap, so the first statement still confirms its snapshot. Only an insert that follows a lock skips it |
| Queries without a table skip the snapshot of an interactive transaction too | Not built. They could miss an enum label that the awaited holder of a row has added, and nothing would validate them |
| Deferring inserts while statements have their own scopes | Not built. It halves the payout's round trips, but keeps the waits for chains, and scopes would no longer nest |

B starts at the fifth statement in a row that has needed no snapshot, so a loop whose writes often miss their rows rarely reaches it. If one does, the call runs twice, and its second attempt is the old way.
A transaction that may have an increment lock stays interactive, because its claims would mix with those of a trial.
