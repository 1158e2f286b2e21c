# An EXISTS after a false conjunct starts its WITH query, between the rows of a DELETE that the first conjunct has partly read

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: needless failure, or a lost row with ON CONFLICT DO NOTHING
- Trigger: plain use
- Promise: Q1, Q6
- Expected: the DELETE finishes before the INSERT, as in PostgreSQL 15 and in 7fa759d.
- Got: 23505. With DO NOTHING, the statement succeeds and the new row is missing.
- Cause: CollectSubqueries() (src/sql/planner/modification_order.cc) counts each operand of AND as certain. Since 7b8bd6eb the
  first EXISTS deletes only one row, so the INSERT meets the others.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the conjuncts that use no column become one subquery that stops at the first one that is not TRUE, if a later one reads a
conflicting WITH query. That query then runs on demand. Lazy conjuncts alone would not run for an empty input, as PostgreSQL's do.
That subquery also guards those of the other conjuncts, which can become index keys.
In other expressions, a later operand of AND no longer counts as certain, nor does the DO UPDATE of a table that nothing else writes or locks.
`tests/sql/cases/interleaved_queries.sql` has further cases.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/skipped_exists_starts_with_query.py`.
