# Beside a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL

Found by the model-run tests of the area `ordering`.

- Severity: wrong, in an order that PostgreSQL documents as unpredictable
- Trigger: plain use
- Promise: Q1
- Expected: the result of PostgreSQL 15.
- Got: the WITH query updates every row.
- Cause: CanInterleaveRows() in src/sql/planner/modification_order.cc excludes these forms.

It stayed open at first. Interleaving them made other statements differ (26fd28c8), and no single order matches PostgreSQL, whose result depends on its plan.
These runs of PostgreSQL 15 start from `j (id int PRIMARY KEY, amount int)` with the IDs 1 to 3, and `k (id int)` with 4, 3, 2, 1.
The second plan has `enable_hashjoin`, `enable_nestloop` and `enable_hashagg` off. `w` is `UPDATE j SET amount = 7 RETURNING id`.

| Statement after `WITH w` | `j` with the default plan | `j` with the second plan |
|---|---|---|
| `DELETE FROM j USING k WHERE k.id = j.id AND (j.id + k.id = 2 OR NOT EXISTS (TABLE w))` | (1, 7), (2, 7), (3, 7) | (2, 7), (3, 7) |
| With `DELETE FROM j RETURNING id` as `w`: `INSERT INTO j SELECT id, 9 FROM (TABLE k UNION SELECT 3) u ON CONFLICT (id) DO NOTHING RETURNING id, (SELECT count(*) FROM w)` | (1, 9), (3, 9), (4, 9) | (4, 9) |

The statement of the test has the same result under both plans.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_query_beside_join_runs_whole.py`.
