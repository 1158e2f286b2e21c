# Below an aggregate, a LEFT JOIN on bpchar LIKE ANY counts a replicated row as both matched and unmatched

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: 'a' and 'a ' each match one of two rules, so count(*) is 2, as in PostgreSQL.
- Got: 3.
- Cause: src/sql/planner/predicate_pushdown.cc:206 takes LIKE ANY for a test that cannot distinguish
    equal values, so the anti join of outer_join_split.cc sees only one of the two codes.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: Only an ANY with a comparison, and not one with another operator, counts as unable to distinguish equal values.

Test: `tests/regressions/queries/like_any_join_repeats_rows.py`.
