# Subtotals lose their key if a subquery is written in two grouping sets and the select list has it inside an expression

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong (a regression of 6d510bc; 0dd6aaf refused the query with 42803)
- Trigger: plain use
- Promise: Q1, Q5
- Expected: the subtotals EUR 30 and USD 5, as on PostgreSQL 15.
- Got: both subtotals have a NULL key, so they are labeled as totals of all currencies.
- Cause: the repetitions within GROUP BY remain separate keys, and ApplyGrouping() (src/sql/binder/bind_grouping.cc) maps
    the select list to the first one for which MatchesKey() is true. That key is NULL in the other grouping set.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the repetitions of a subquery within GROUP BY are one key.

Test: `tests/regressions/queries/grouping_sets_lose_repeated_subquery_key.py`.
