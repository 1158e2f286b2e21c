# A WITH query with FOR UPDATE returns no row if a later WITH query deletes that row, although the statement reads it first. A statement that archives the row deletes it and archives nothing

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q6, G24. docs/query-execution.md says that a modifying WITH query runs first, but not
    that a locking read then skips its rows.
- Expected: As in PostgreSQL, `locked` is read before the DELETE runs, and has the row.
- Got: INSERT 0 0, and the row is in neither table; also from 45c4b11.
- Cause: A modifying WITH query that the root reads is an initial step
    (src/sql/planner/plan_builder.cc), and the later lock skips the row that it has deleted.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `OrderModifications()` marks each locking clause that the statement reads before a modification of its table, and such a clause also
yields the rows that the statement has deleted. That covers subqueries in `FROM` and updates of a key too. A first fix ran the locking query to its
end before the modification, which locks a whole queue despite an outer `LIMIT`. That remains only for a query between a `DELETE` and
another modification of its table. `tests/sql/cases/with_query_order.sql` has the related cases.

Test: `tests/regressions/with_queries/locking_with_query_misses_deleted_row.py`.
