# A parallel report that joins a replicated table of 40,000 rows splits its groups, has wrong running balances, or loses most rows of a further join

Found at 3f5e11b6 by the model-run tests of the area `reports` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/queries/parallel_lookup_join_loses_order.py`.
