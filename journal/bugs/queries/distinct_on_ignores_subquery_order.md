# DISTINCT ON, or a window, over a sorted subquery ignores that order, so "the latest entry of each account" is an older one

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13 (arguably a tie under "Row order" in docs/sql.md; aggregates and LIMIT do keep a subquery's order)
- Expected: the latest entries of the 50 accounts are 951 to 1000.
- Got: older entries among them.
- Cause: AddSort (src/sql/planner/query_nodes.cc:197) shortens plan.order to the requested prefix although it adds no sort, so
  the shards' rows are merged by account_id only.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A sort that a required order already satisfies keeps that longer order for the merge.

Test: `tests/regressions/queries/distinct_on_ignores_subquery_order.py`.
