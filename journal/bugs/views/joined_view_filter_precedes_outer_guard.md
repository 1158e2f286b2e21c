# In a join, the WHERE of a view with an arithmetic column fails for rows that a plain comparison of the query excludes

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1
- Expected: the row, as in PostgreSQL 15 and in 7fa759d.
- Got: 22P02, although the query does not read the arithmetic column.
- Cause: since efa74124, PullUpColumns() sets guards_outer_conditions, and JoinOrderer::Run() puts the view's conditions before
  all outer ones, including those that cannot fail. PostgreSQL tests the cheaper conjunct first.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: DelayFallibleConjuncts() moves the conjuncts that cannot fail to the front, in each filter and in a join with such a view.
A pattern match can therefore precede cheaper arithmetic. Two conjuncts that can both fail keep their order, while PostgreSQL sorts them
by cost. `tests/sql/cases/guarded_expressions.sql` has further cases.

Test: `tests/regressions/views/joined_view_filter_precedes_outer_guard.py`.
