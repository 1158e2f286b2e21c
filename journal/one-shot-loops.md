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

B first broke an unstated assumption: that a statement which has its own snapshot ends before its transaction is one-shot. In `SELECT stable(), loop(), stable()`, the second stable call read under the later snapshot of the transaction.
A load that compared the two results on hot rows found that in 30 of 148 calls, and 3,750 seeds of the simulation did not. The query of a stable routine now always uses the snapshot that its caller has retained.

## Against PostgreSQL

At b20227ef, on a virtual machine with 32 cores that ran nothing else, with TLS. Each figure is one run of 3 s, or 6 s for `payments`, at the best of the client counts that were tried. Its CPUs waited 10 to 25 s in all for the host in each series, so these are rough.

| Workload | Snapshard, per second | PostgreSQL with two standbys | Ratio | Server CPU, ms: Snapshard; PostgreSQL |
|---|---|---|---|---|
| `cards` | 5,517 and 8,036 (256 clients) | 4,674 and 4,942 (64) | 1.18 and 1.63 | 2.07 and 1.56; 2.79 and 2.70 |
| `marketplace` | 2,914 and 3,662 (256) | 2,988 (32) and 2,698 (64; 32 not run) | 0.98 and 1.36 | 3.03 and 2.53; 1.50 and 1.92 |
| pgbench, scale 100 | 12,395 (256) | 10,944 (64) | 1.13 | 1.22; 1.19 |
| sysbench `oltp_read_write` | 3,743 (256) | 6,178 (64) | 0.61 | 3.37; 2.95 |
| `payments` | 30,138 (1,024) | 27,095 (128) | 1.11 | 0.49; 0.66 |

With 64 clients, `cards` has 0.70 of PostgreSQL's rate, pgbench 0.54 and sysbench 0.40. One client's `COMMIT` takes 2.0 ms against 0.9, and a statement 0.3 to 0.55 ms against 0.2, so Snapshard needs more clients for the same rate.

What stands in the way:

- **sysbench** sends each of its four range queries to all groups, since rows are distributed by a hash. That is 16 of a transaction's 30 or so requests.
- **`payments`** is bound by CPU time, of which the coordinators take 51% and the data primaries 34%. In their profiles, no function of Snapshard has over 2% of the samples.
- Still not built: an update by a global index beside its snapshot, and `ON CONFLICT` beside its foreign key checks. Each would save one round trip, and no request.
