# The round trips of ordinary payments

## Problem

Only the wallet's pipeline was fast: one round trip to the groups and one to the manager. A one-statement payment took 52 ms on the reference layout
against 24, and a foreign key, a `serial` column or a fee table each added round trips while the accounts were locked.

`RoundTripTest` delays only the coordinator's packets, so a latency is a whole number of round trips. Each cell is round trips / data messages / packets
on 16 groups, commit and decisions included. A query string and unprepared statements have the same round trips as the prepared pipeline, before and after.

| Shape | Whole, before (45c4b11) | Whole, after | Interactive, before | Interactive, after |
|---|---|---|---|---|
| `Wallet` | 2 / 12.0 / 8.0 | 2 / 10.0 / 6.0 | 5 / 14.0 / 12.0 | 5 / 14.0 / 12.0 |
| `MultiRowInsertFirst` | 3 / 12.0 / 11.0 | 2 / 10.0 / 6.0 | 5 / 14.0 / 12.0 | 5 / 14.0 / 12.0 |
| `IndependentWithQueries` | 4 / 12.0 / 11.0 | 3 / 10.0 / 10.0 | 5 / 14.0 / 12.0 | 4 / 14.0 / 12.0 |
| `DependentWithQueries` | 5 / 23.4 / 21.6 | 4 / 20.9 / 18.6 | 6 / 25.4 / 21.5 | 5 / 25.2 / 21.1 |
| `GlobalUniqueKey` | 3 / 19.4 / 16.6 | 2 / 15.6 / 10.9 | 6 / 23.6 / 20.0 | 6 / 23.5 / 19.9 |
| `IdempotencyKey` | 4 / 21.4 / 18.6 | 3 / 17.6 / 12.9 | 7 / 25.5 / 21.9 | 7 / 25.5 / 21.9 |
| `ForeignKeys` | 3 / 20.6 / 15.6 | 2 / 18.9 / 8.6 | 6 / 24.6 / 20.1 | 6 / 24.6 / 20.1 |
| `SequencesFirst` | 8 / 16.9 / 15.4 | 3 / 12.9 / 8.6 | 9 / 18.9 / 16.4 | 8 / 18.9 / 16.4 |
| `SequencesLast` | 7 / 12.0 / 11.0 | 3 / 10.0 / 10.0 | 7 / 14.0 / 12.0 | 7 / 14.0 / 12.0 |
| `FeeSubquery` | 6 / 24.6 / 19.5 | 2 / 18.9 / 8.6 | 7 / 26.6 / 22.0 | 6 / 26.6 / 22.4 |
| `FeeInInsert` | Not run | 3 / 10.0 / 8.0 | Not run | 5 / 14.0 / 12.0 |
| `FeeJoin` | 4 / 22.6 / 15.5 | 2 / 18.9 / 8.6 | 6 / 26.4 / 21.9 | 6 / 26.6 / 22.4 |
| `UpdatesByGlobalKey` | 7 / 14.0 / 14.0 | 2 / 10.0 / 6.0 | 7 / 18.0 / 16.0 | 5 / 14.0 / 12.0 |
| `ReadByGlobalKey` | 3 / 4.0 / 4.0 | 2 / 2.0 / 2.0 | 3 / 4.0 / 4.0 | 2 / 2.0 / 2.0 |
| `Reads` | 3 / 4.0 / 4.0 | 2 / 4.0 / 4.0 | 3 / 4.0 / 4.0 | 3 / 4.0 / 4.0 |

## Each change by itself

| Change | Gain |
|---|---|
| Requests are held until the end of the turn, so every group's last one is final; earlier responses leave with the vote (3147e4c) | Wallet: 12 to 10 messages, 8 to 6 packets. No round trip |
| A statement starts when the previous one has sent its last request, instead of by a static pattern (b032d68) | One round trip for a multi-row insert, a global index, a foreign key or an idempotency key |
| Sequence values of a whole pipeline are reserved at once (b032d68) | With the above, 7 or 8 to 3 |
| Entries of global indexes are guessed from a cache (b032d68) | A read 3 to 2; with the above, two updates 7 to 2 |
| Reads of rarely written tables need no snapshot, and a foreign key check does not count as a write (b032d68) | `FeeJoin` 3 to 2, `FeeSubquery` 5 to 3 |
| Independent steps of a statement overlap (b56cd8f) | One round trip for each `WITH` shape, also interactively |
| A subquery of replicated tables runs beside its one row | `FeeSubquery` 3 to 2, interactively 7 to 6 |

The first attempt of a whole transaction still has one way to begin and one to be repeated. What went away: the static request patterns, the test for
preemption, the final flag on each request of the executor, and the second, response-time classification of stable reads.

## Sequences: the order that applications rely on

The first plan was to draw every value at the start and run all statements at once, which takes three round trips even on a hot account. That is wrong.
A ledger that updates an account and then inserts an entry reads its balance history with `ORDER BY id`. In PostgreSQL that works at every isolation
level, because the value is drawn under the row lock.

So values are reserved early, but a statement that draws waits for the earlier row locks, and reserves again if one of them has changed hands. Without contention this
costs the same three round trips. On a hot account the row stays locked for the draw and the insert, so that shape cannot join a chain. A sequence with a
`CACHE` promises no order between sessions, and is exempt.

## Alternatives

None of these was built.

| Option | Verdict |
|---|---|
| Let statements on different tables send in any order | A group fails all requests after a failed one, so an earlier statement could get a later one's error. Waiting for the last request costs nothing in these shapes, and takes hot rows last |
| One message for all requests to a group | The packet is what costs time. Separate messages in one write need no second form of a request or a response |
| Invalidate the cached entries | Every coordinator would have to hear of every change. The row has the key anyway, so it confirms the guess for free |
| Fuse an `INSERT` into the `WITH` query whose `RETURNING` it reads | It would save a round trip and allow chains, but only for co-located entries without a sequence, a foreign key or a global index. This is the largest gap that is left |

## What the checks found

- The comparison with PostgreSQL showed a skipped sequence value. The first guess, a needless second reservation, was wrong. `ON CONFLICT` had read an existing
  key without locking it against writers, so every duplicate request ran twice. That read only chooses the lock's mode, and no longer counts.
- An `UPDATE ... AND balance >= $1` that matches no row still has an unlocked read, so a declined payment runs twice.

## `benchmarks/payments` on one machine

The one attempt at the highest rate within 50 ms is not valid for Snapshard. `sustained_rate.py --workload payments --accounts 1000000 --duration 5 --first-percent 93 --step 7 --threads 12`
ran at 0d37e31 on a quiet machine with 32 cores, three times in alternation. Each search was stopped after 85 s.

| | Closed loop, tps | Server CPU, µs per transaction | Highest rate within 50 ms |
|---|---|---|---|
| PostgreSQL, 200 clients | 22,859; 29,460; 28,707 | 779, 668, 678 | None down to 13,258; 23,274; 18,660 |
| Snapshard, 4 groups, 1,000 clients | 34,337; 34,149; 31,141 | 413, 420, 447 | None down to 17,512; 17,416; 15,882 |
| Snapshard, 8 groups | 35,657; 35,986; 36,545 | 481, 482, 480 | None down to 18,185; 18,353; 18,638 |

Snapshard completed 84 to 91% of every offered rate, however low, with a p99 of 200 to 490 ms. The likely cause is the harness: it counted the 2 s of warm-up from
pgbench's launch, so that the window would include the end of 1,000 logins and the first statements of every connection. The warm-up now starts at pgbench's first progress line. The search has not been repeated.

A profile on a busy machine was flat. On a coordinator, sending took 35%, and handling the Parse messages of unprepared statements under 2%.

With the corrected warm-up, one run on an overloaded machine still fell far behind rates of 1,800 to 7,000/s, with idle servers, although its closed loop reached 17,700/s.
That is unexplained. pgbench prepares each statement synchronously on first use, which blocks the other clients of its thread, so a longer `--warmup`, fewer clients or
`--protocol extended` would separate that from a fault of the product.
