# Below an aggregate, a LEFT JOIN with a LIMIT subquery loses some rows of its replicated left table and counts others twice, so a total is wrong

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: Each merchant has exactly one payment. Whichever payments the subquery selects, each
    merchant occurs once in the join, and the sum of their balances is 450015000.
- Got: Another sum, such as 415020868. The same happens with row_number() OVER () instead of LIMIT.
- Cause: src/sql/planner/outer_join_split.cc:103-107 plans the right side twice, for an inner join
    and an anti join. The two read different columns, so the groups send chunks of different row
    counts and LIMIT keeps different rows. No function is volatile, so a fix of HasSideEffects()
    for queries/left_join_under_aggregate_loses_rows does not cover this.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: An outer join is not split if its rows depend on the order of ties: with LIMIT, DISTINCT, a window or a collecting aggregate.

Test: `tests/regressions/queries/left_join_with_limit_loses_rows.py`.
