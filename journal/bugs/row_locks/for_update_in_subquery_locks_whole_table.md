# FOR UPDATE inside a subquery locks the whole table, although the outer query selects one row by key or by LIMIT

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24, Q1
- Expected: only row 1 is locked, as in PostgreSQL, whose manual describes this for the condition of an outer query.
- Got: every row is locked, so another session's lock of row 50 times out with 55P03.
- Cause: src/sql/planner/predicate_pushdown.cc:117 pushes no condition below LockRows. For a WITH query, the outer LIMIT does not
  reach modification_nodes.cc:391, so the shards lock all rows at once.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: Conditions of an outer query move below the locking clause, and SKIP LOCKED locks on demand. A WITH query without SKIP LOCKED
still locks all its rows under an outer LIMIT.

Test: `tests/regressions/row_locks/for_update_in_subquery_locks_whole_table.py`.
