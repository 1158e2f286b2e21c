# lookup UNION ALL fallback LIMIT 1 can return the fallback although the lookup has a row

Suspected by the model-run tests of the area `applications`, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the row of the lookup, as in a serial plan of PostgreSQL. SQL leaves the order unspecified.
- Got: the fallback.
- Cause: each group ran both operands, and the first group's row was returned.

Fix: under a LIMIT without ORDER BY, the coordinator reads one operand after the other, which costs a round trip for each.

Test: `tests/regressions/queries/union_all_limit_returns_fallback.py`.
