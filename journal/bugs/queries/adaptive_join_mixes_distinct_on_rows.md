# A join with a DISTINCT ON subquery shows two different rows for one key, although the subquery has one row per key

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: the payments of 10 accounts join 10 cards, whichever card wins each tie.
- Got: more than 10 cards: the first payments of an account join one card, and the later payments another.
- Cause: src/sql/planner/join_nodes.cc:65,231 plans the right side twice, for look-ups and for a scan, and the plans order ties
  differently. src/sql/executor/adaptive_join_operator.cc:78 switches between them within the result. CanPlanTwice
  (analysis.cc:129) checks only the size of the tree.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A right side with DISTINCT, LIMIT, a window or a collecting aggregate is planned once, for look-ups. Cost: such a join no
longer switches to a scan when the left side is large.

Test: `tests/regressions/queries/adaptive_join_mixes_distinct_on_rows.py`.
