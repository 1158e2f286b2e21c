# EXISTS and NOT EXISTS over a view with GROUP BY aggregate that view again for each outer row, so a reconciliation takes quadratic time

Found at 3f5e11b6 by a model-run tester of the area `clients` (hang, plain use). Generated reports that PostgreSQL 15 answers in under 0.1 s reached their timeout, and were reduced to this case.

Cause: The subquery's correlated condition is pushed below the view's aggregate before src/sql/planner/join_ordering.cc:79, ConvertToJoin(), runs.
PullUpCorrelation() (line 44) looks only through filters and inner joins, so the right side stays lateral, and JoinBuilder::Build() runs it for
each left row. The result for a key is not kept for later left rows with that key.

Fix: none yet.

Test: `tests/regressions/queries/exists_repeats_grouped_view.py`.
