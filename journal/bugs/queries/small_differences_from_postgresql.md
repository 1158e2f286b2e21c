# Twelve uncommon statements give another result or SQLSTATE than PostgreSQL. Each case is independent of the others

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q9, Q11, D11
- Expected: the results in CASES.
- Got: a different result in each case.
- Cause: in the order of CASES, below src/sql: planner/row_changes.cc:170 (a cascade ignores a new scale); planner/query_nodes.cc:295
  (an unread volatile subquery is dropped); binder/bind_grouping.cc:93 (volatile keys are merged); parser/convert_query.cc:82, 214
  (subquery keys match only whole outputs before a star); expression/coercion.cc:151; expression/resolver.cc:217 (IN converts
  columns too); binder/bind_common_table.cc:236 (one type for a UNION chain); parser/convert_expression.cc:297 (nested
  subscripts); types/comparison.cc:89; planner/plan_builder.cc:97 (cached in a recursion); functions/datetime_formatting.cc (a guess).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the slice with two dimensions fails with 0A000, and the other cases give PostgreSQL's result; `tests/sql/cases` has them. The
parser marks the equal subqueries of a SELECT, and `MatchesKey()` treats them as one in GROUP BY, DISTINCT and ORDER BY. An INTERSECT
or EXCEPT that compares row constructors fails with 42804 if two fields would need a conversion. PostgreSQL fails only once a
comparison reaches those fields, and also for records that are not written as row constructors. A prepared timestamptz literal is
converted in the zone of its Parse, which keys the cached plan (`tests/sql/cases/initial_steps.sql`).

Test: `tests/regressions/queries/small_differences_from_postgresql.py`.
