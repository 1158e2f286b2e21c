# A report that filters a table and joins it to a view with DISTINCT ON or string_agg computes that view again for each row, which takes quadratic time

Found at 3f5e11b6 by a model-run tester of the area `clients` (hang, plain use). Generated reports that PostgreSQL 15 answers in under 0.1 s reached their timeout, and were reduced to this case.

Cause: src/sql/planner/join_nodes.cc:81, JoinBuilder::Build(), uses no AdaptiveJoin if DependsOnRowOrder() holds for the right side, and line 85
then chooses look-ups for any left side with a condition (HasGuessedSelectivity). An equality on an index counts as a cheap look-up however
few values the index has, and the result for a key is not kept for later left rows with that key.

Fix: the look-ups reuse the result of a key. `exists_repeats_grouped_view.md` has the design and its cost.

Test: `tests/regressions/queries/filtered_join_repeats_derived_table.py`.
