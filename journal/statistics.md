# Statistics from samples, and plans for parameter values

The planner guessed every selectivity, and made one plan for all values. It read an index with one value in place of a selective one, and a
`LIMIT` did not end a grouping. `benchmarks/selective_families.sql` has the shapes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where statistics live | A sample of raw rows in each event loop of a coordinator. A distribution is derived on first use, so a new index on an expression has one at once. | In the catalog: each refresh would be DDL, which replaces all plans and conflicts with writers. Not built. |
| How rows are sampled | A group command without a snapshot. It finds evenly spaced keys from the store's size estimates, reads a few rows at each, and adds a sample of the versions that are only in memory. | A query under a snapshot: it would miss rows that are only in memory when it splits the keys, wait for undecided writers, and pin versions. Not built. |
| Parameter values | The planner records each question that it asks about a value, with the answer. A plan is reused while the answers stay the same. | Planning each execution, as PostgreSQL first does: every plan's fragments would be sent to and decoded by all groups. Not built. |
| Which plan a session sees | The generic one. A variant runs in its place only if it keeps the properties on which the session has acted, such as starting early. So writes get statistics too. | Replacing the statement's plan, as row counts do: they had to exclude all statements that can start early. |
| Roles that see only some rows | No comparison of their values with the sample | Hiding only the estimates: a range's plan flips at a sampled value, so `EXPLAIN` could bisect it. |
| [Trials](trial-plans.md) | Deleted | They applied to no write or join, and repeated a failure in each execution. |

## What failed

- Costs alone chose the wrong first table of a correlated join: 69 ms instead of 17 ms. The cost of a scan counted for each outer row, although its hash table is built once.
  The earlier rule, which starts with the indexed table, stays wherever a value is unknown.
- The first rule for `EXISTS` hoisted nothing, because the inner `NOT EXISTS` had already become an anti join within its subquery.
- A join with 8 left rows first ran a parallel stage, only to find that look-ups were cheaper. An estimate now skips that stage.
- The blocks at the ends of a table's keys had the weight of a whole interval, so a rare state of the newest rows was estimated at 6,287 rows instead of 200. They now count only for themselves.
- Sampling on a low-priority thread exceeded the 0.5 s wait on a busy machine.
- With estimates, `IN (subquery)` became look-ups from a large `DISTINCT` (6 s instead of 1 ms), and `max()` in a loop lost its index (360 ms instead of 0.8 ms). Only new application queries showed both.

## Results

400,000 rows, 4 groups, on a shared machine under heavy load; the minimum of at least 3 runs, in ms.

| Query | Before | After | PostgreSQL 15 |
|---|---|---|---|
| An index with one value beside a selective one | 62 | 0.4 to 1.1 | 0.2 to 0.5 |
| Partial index with a parameter | 25 | 0.8 | 0.24 |
| Optional filter | 16 | 0.4 to 1.1 | 0.3 |
| Newest rows of a large merchant | 29 | 0.2 | 0.2 |
| Wide range | 45 | 20 | 23 |
| Page of a grouped join | 102 | 0.84 | 0.33 |
| Page by row number | 74 | 0.25 | 0.18 |
| Page of `UNION ALL` | 84 | 0.57 | 0.21 |
| Set-returning SQL function | 840 | 0.19 | 0.19 |
| Scalar SQL function | 447 | 0.3 | 0.22 |
| Nested `NOT EXISTS` | 1,385 | 1.5 | 1.9 |

Sorted batches behind an index, with 1,000,000 rows and a cache of 32 MB: 3,000 uncached rows take 84 to 138 ms instead of 305 to 358 ms. Cached rows take as long as before.

## An independent test

Thirty queries after the shapes in Gitea, Redmine, Mastodon, Discourse, Django and billing applications were written without a look at the planner (`benchmarks/application_queries.sql`).
The target is 3 times PostgreSQL's time plus 1 ms, with 100,000 and 1,000,000 rows in the largest table, as literals and prepared. **25 met it before any fix, and 30 after.**
The second figure is no longer independent. The file's last six queries are the kinds that an earlier test had left slow.

Literals, 1,000,000 rows unless noted, 4 groups, at a load of about 40 on 32 cores. The minimum of up to 48 alternating runs, in ms. Single passes at a load of 50 had up to 6 of the 30 above the target.

| Kind | Change | Before | After | PostgreSQL 15 |
|---|---|---|---|---|
| Page with `IN (subquery)` in an `OR` | The groups' rows stay merged above the filter | 8.0 | 1.3 | 1.9 |
| Page with a selective filter | A group first sends only its share of the page | 2.6 | 1.8 | 0.53 |
| Timeline of followed accounts | Each look-up ends after a page | 9.5 | 1.1 | 1.7 |
| Page by a key that equals an indexed one of another table | The equal column supplies the order | 2.3 | 0.78 | 0.37 |
| `DISTINCT` page of a join, 100,000 rows | A cost replaces the fixed discount for starting with the sorted table | 4.9 | 0.9 | 0.76 |
| `dense_rank() <= 2` | A limit that counts peer groups | 77 | 0.83 | 0.15 |
| `EXISTS` over a join across shards, 101 outer rows | Batches of candidates | 59 to 91 | 12 to 24 | 12 |
| The same under `LIMIT 20`, with 500 candidates for each row | The same, and the adaptive join delays its scan | 34 to 50 | 16 to 33 | 24, prepared 0.75 |
| `OFFSET 2000`, 100,000 rows | The sort has a cost | 5.4 | 2.2 | 0.52 |

- Delaying the adaptive join's scan alone made the `EXISTS` with 101 rows slower, 116 ms instead of 65: each outer row took 8 round trips.
- With 128 candidates instead of 256, it took 120 ms: rows with 35 candidates exceeded the limit of 32, and ran alone.
- Dividing the first chunk also for a grouped page doubled its time, because every group has all keys of the page.

About 300 statements tried to break function expansion, plan variants and limits below windows, and to read estimates and counters under row-level security. They found one bug: after 100 expansions a call stayed a call,
so `GROUP BY` no longer matched it. Expansion also accepts `SELECT a + 1 ... GROUP BY f(a)` if `f` is `a + 1`, which PostgreSQL refuses.

## A second independent test

Another thirty queries, after the shapes in Oban, Pleroma, Mattermost, Miniflux, Colette and Determined, were written before their author read the planner (`benchmarks/service_queries.sql`).
Twelve test `jsonb` or array containment. Oban's, Colette's and Determined's follow excerpts of their source; the others are from memory of those applications. "pleroma: public" finds no row, by a flaw of its data.
With 50,000 and 500,000 rows, as literals and prepared, **26 met the target before any fix, and 29 after.** All results equalled PostgreSQL's.

These are minimums in ms, as literal / prepared, with 500,000 rows on 4 groups of a machine at a load of 40 to 60. The binaries ran one after the other on the same data.

| Query | Change | Before | After | PostgreSQL |
|---|---|---|---|---|
| Page in the order of a unique key | The entries of a global index are merged; before, the table was sorted | 2.2 / 2.7 | 1.1 / 1.1 | 0.23 / 0.24 |
| Join on an `OR` of two keys | A branch with a routing key shares the other's broadcast, so the look-ups are batched | 2.5 / 1.4 | 1.0 / 0.25 | 0.28 / 0.22 |
| Page with `EXISTS` over a join | A growing limit on the candidates | 3.6 / 2.2 | 1.1 / 0.73 | 0.28 / 0.11 |
| `FOR UPDATE SKIP LOCKED` of 10 rows, committed | None. With `ROLLBACK` it takes 0.5 to 0.7, so the commit is the cost | 8.8 / 8.2 | 2.7 / 2.3, at a lower load | 0.25 / 0.11 |

A batched `EXISTS` tried 256 candidates of every row, and of four times the page's rows. A row with more candidates then ran alone. `BatchedSemiJoin` starts with 8, and triples the limit for the rows that are undecided.
These are prepared, with the 1,000,000 rows of `application_queries.sql`, against PostgreSQL's generic plan. "Before" is the range of two runs, and "after" one run.

| Outer rows | Before | After | PostgreSQL |
|---|---|---|---|
| A page of 20, with a match among about 24 candidates | 46 to 56 | 9.5 | 1.7 to 2.8 |
| 101, of which 43 match | 26 to 28 | 25 | 12 to 15 |
| 1,001 that match at once | 134 to 151 | 72 | 10 to 13 |
| 101 with many candidates and no match | 427 to 443 | 86 | 36 to 46 |
| 1,001 with few candidates and no match | 157 to 163 | 177 | 45 to 57 |

- The first design tried a row's earlier candidates again in each run. The last case then took 831 ms in one noisy run, so a run now skips them.
- With that it took 205 to 211 ms, for three scans of each row's candidates. A round now starts with the limit that most rows of earlier rounds needed, up to 9 times the first.

About 20,000 generated statements compared GIN indexes, global indexes and pages with PostgreSQL: arrays of 27 element types, changes of types, partitions, upserts, `MERGE`, cursors and locking reads.
Further runs had online builds beside writers and a failover, resizes, and an empty GIN index of 0.5.0 in a restored archive and a standby.
They found no wrong result. Reading the code found one: `COPY (SHARD n)` returned the rows of every group if a row-level policy selected a global index or a routing key.

## What remains

- A look-up by a local index costs a seek on every group, 5 to 8 µs for each outer row on 4 groups. That keeps the prepared `EXISTS` over a join at 2 to 6 times PostgreSQL's time. A [global index](index-kinds.md) avoids those seeks.
- A `LATERAL` page through a global index costs two round trips for each outer row.
- No scan takes its columns from an index's entries, so each row is fetched. A large `OFFSET` and a grouped page are therefore close to the target's limit.
