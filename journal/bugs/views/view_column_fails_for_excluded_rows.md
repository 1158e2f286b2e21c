# A computed column of a view, subquery or WITH query is evaluated for rows that a join, CASE or FILTER excludes, so a report fails

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q4, Q5
- Expected: 5 from each query, as on PostgreSQL 15, which inlines the column where it is used.
- Got: 22012, division by zero, for the order with the quantity 0.
- Cause: src/sql/planner/query_nodes.cc:296-315 keeps a derived table's Project node below the join
    or the aggregate, and computes each requested column for all of its rows.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: src/sql/planner/late_evaluation.cc moves such a column above the joins and filters, and copies it into the expressions that
read it. A join then carries the column's inputs instead of its value. A column with a subquery, a session function or more than
100 nodes stays where it is. `tests/sql/cases/late_evaluation.sql` has further cases.
A column that reads jsonb, an array or a text that it does not convert stays too, because carrying those made joins 10 to 90 times slower.
So does one with such a result, whose copies would multiply its memory.

Test: `tests/regressions/views/view_column_fails_for_excluded_rows.py`.
