# Beside ON UPDATE CASCADE, a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL

Found by the random statements of the model that fixed [the other forms](../with_queries/with_query_runs_before_its_first_read.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
- Got: the DELETE removes no row.
- Cause: CanInterleaveRows() in src/sql/planner/modification_order.cc excludes these forms. Dividing the events of a
    cascading update could move a reference twice, and the row order of a join or a set operation depends on PostgreSQL's plan.
- Repeats: every run.

Fix: a cascade no longer prevents interleaving, and [its chained events are merged](../constraints/divided_cascade_moves_reference_twice.md).
That alone made 10 of 17,000 random statements worse, all with `id = id + 1` or a similar chain of keys, whose outcome depended on batches and shards.
So beside an on-demand query, `OrderKeyUpdates()` makes each update of a unique key read its rows in key order, and `CheckKeyCycles` refuses a key that a later
row releases. Those rows pass through the coordinator. Of 31,594 random statements, 2,376 now agree with PostgreSQL 15. Two that fail in both systems
now report another SQLSTATE. [Joins and set operations](../with_queries/with_query_beside_join_runs_whole.md) remain open: experiments there show that
PostgreSQL's result depends on its plan.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_query_beside_cascade_runs_whole.py`.
