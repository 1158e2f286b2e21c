# A WITH query with a volatile function is evaluated several times, so one of its rows shows different values in one statement

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: 3 joined rows have 3 tokens; two readers of one WITH query agree for all 20 accounts.
- Got: 20 tokens; the readers agree for 0 accounts.
- Cause: HasSideEffects (src/sql/planner/analysis.cc:146) does not enter subqueries, so normalization.cc:58 inlines the query and
  join_nodes.cc:51 evaluates it for each look-up. plan_builder.cc:305 builds a correlated WITH query once per reader, even
  if it is volatile or MATERIALIZED.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A correlated WITH query with a volatile call has one buffer, which the Apply that supplies its outer columns resets for each
row. A cache keyed by the outer values would have repeated a result for equal rows. The reference to a volatile subquery is
volatile, which prevents look-ups. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/with_queries/volatile_with_query_is_repeated.py`.
