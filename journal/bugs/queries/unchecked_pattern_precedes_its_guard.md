# A match with an invalid pattern that the planner does not check precedes an earlier conjunct that rejects every row

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: needless failure, minor (a regression of "Test the conjuncts that cannot fail first")
- Trigger: plain use
- Promise: Q1
- Expected: no rows, as in PostgreSQL 15.
- Got: 2201B.
- Cause: HasInvalidPattern() (src/sql/planner/late_evaluation.cc) assumes that a parameter is a valid pattern, and so is a regular
  expression with a backslash, a bound, a named class or over 100 bytes, which can be too expensive to compile during planning.

Fix: `GuardUncheckedPatterns()` puts a copy of the earlier conjuncts, with their errors caught, before such a match. It does so where PostgreSQL
keeps the written order: among the conditions on the outer row of a subquery that it does not merge. Those guards are then evaluated twice.
Of 29,315 random queries, 210 now agree with PostgreSQL 15 and none stopped agreeing. [A LIKE on the filter's own row](../queries/like_parameter_precedes_its_guard.md) remains open.

Test: `tests/regressions/queries/unchecked_pattern_precedes_its_guard.py`.
