# A LIKE whose variable pattern ends with a backslash precedes an earlier conjunct on the same row

Found by the model-run tests of the area `ordering`.

- Severity: needless failure, minor
- Trigger: plain use
- Promise: Q1
- Expected: no rows, as in PostgreSQL 15.
- Got: 22025.
- Cause: AcceptsAnyFirstArgument() (src/sql/planner/late_evaluation.cc) assumes that a pattern which is not a constant is valid.

It stayed open at first. Raising the error of such a match after the other conjuncts repaired 116 of 8,094 random queries, but 56 others then
succeeded where PostgreSQL fails. Copying the guards before the match would expose them to rows that a later comparison excludes.

The manual leaves the order of conjuncts open, so [the test accepts both outcomes](../../statement-order.md), and requires that `CASE`
guards the match.

Test: `tests/regressions/queries/like_parameter_precedes_its_guard.py`.
