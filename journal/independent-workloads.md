# Two independent payment workloads

The wallet and `payments` were written beside the optimizations that they measure. A model that had read neither their SQL nor the planner wrote two more.
It had read the architecture document and the manual's section on distribution. `benchmarks/payment_applications.py` runs both.

| Workload | Content |
|---|---|
| `cards` | Interactive authorization, capture and refund, with idempotency keys, uuid keys, foreign keys and an outbox. A purchase is two or three transactions |
| `marketplace` | Postings of three or more legs in stored functions, eight fee accounts, Zipf-distributed sellers, monthly partitions, and payouts with `SKIP LOCKED` |

## Results at 14c57ff8

Both ran unchanged at the first attempt, without distribution clauses. No script failed, and every check of the stored data passed. The outbox is not checked.

Closed loop, 32 clients, READ COMMITTED, TLS, and three alternating runs of 10 s. Servers and pgbench shared four cores of a busy machine.
Snapshard had four groups and one coordinator. PostgreSQL 15 had two standbys, and waited for one.

| | PostgreSQL | Snapshard | Ratio of medians |
|---|---|---|---|
| `cards`, scripts/s | 2,854, 3,442, 3,292 | 1,829, 2,072, 2,045 | 0.62 |
| Server CPU per script, ms | 1.01, 0.88, 0.93 | 1.48, 1.34, 1.37 | 1.5 |
| `marketplace`, scripts/s | 4,576, 5,233, 4,697 | 2,293, 2,393, 2,386 | 0.51 |
| Server CPU per script, ms | 0.64, 0.57, 0.65 | 1.25, 1.20, 1.25 | 2.0 |

An earlier run of 6 s had 0.37 and 0.49 times PostgreSQL's rates. The largest gaps in one client's latency, as medians in ms:

| Statement | PostgreSQL | Snapshard |
|---|---|---|
| `INSERT` into the outbox, with a `bigserial` key | 0.057 | 0.506 |
| `pay_order()`, which draws an identity value | 0.745 | 1.396 |
| `SELECT ... FOR UPDATE` through a global index | 0.079 | 0.135 |
| `pay_sellers(50)` | 2.477 | 4.103 |

Every other statement takes at most 1.35 times PostgreSQL's time.

## The worst gap is not fixed

Each `nextval()` waits for the manager. The table has `cards` on Snapshard, in three alternating runs of 6 s.

| Outbox sequence | The `INSERT`, ms | Scripts/s |
|---|---|---|
| Default | 0.447, 0.504, 0.408 | 2,001, 1,677, 1,794 |
| `CACHE 100` | 0.100, 0.101, 0.088 | 1,850, 1,804, 1,779 |

The sequence thus explains that statement's latency, but not the rate. The CPU time per script was not profiled.

Not tried: the manager could log a reserve of values ahead, as PostgreSQL does, and answer from it without a flush. That changes a protocol,
because a deposed primary must not issue a value. A cache by default would instead give up the order of values across sessions.
