# EXISTS and NOT EXISTS over a view with GROUP BY aggregate that view again for each outer row, so a reconciliation takes quadratic time

Found at 3f5e11b6 by a model-run tester of the area `clients` (hang, plain use). Generated reports that PostgreSQL 15 answers in under 0.1 s reached their timeout, and were reduced to this case.

Cause: The subquery's correlated condition is pushed below the view's aggregate before src/sql/planner/join_ordering.cc:79, ConvertToJoin(), runs.
PullUpCorrelation() (line 44) looks only through filters and inner joins, so the right side stays lateral, and JoinBuilder::Build() runs it for
each left row. The result for a key is not kept for later left rows with that key.

Fix: `memoizing_operator.cc` keeps the results of a repeated subplan that groups or sorts, by its encoded parameter values. It serves an `Apply` on either kind of node,
and the runs of one batched request. No plan changes, so no row reaches an expression that it did not reach before. Turning the look-ups into a hash join was rejected:
it would evaluate the view for keys that no outer row has, which can fail, and it would scan a large table for a few keys.

Cost: up to 4 MiB of query memory for each such loop, and the encoding of a key in each run. A batched request reuses results only among its own rows, at most 1,024.
A subplan that also reads an outer column with many values, such as `t.total > p.amount`, still runs once for each combination.
`tests/sql/cases/repeated_lookups.sql` compares the results with PostgreSQL.

Test: `tests/regressions/queries/exists_repeats_grouped_view.py`.
