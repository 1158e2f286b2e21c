# A parallel report that joins a replicated table of 40,000 rows splits its groups, has wrong running balances, or loses most rows of a further join

Found at 3f5e11b6 by the model-run tests of the area `reports` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `ScanSplitter` passes down whether a node above relies on the order, and assumes that it does for every node that is not known to ignore it. There it keeps the `AdaptiveJoin`, which
falls back to look-ups instead of spilling, and splits only its left side. That also covers a partial `LIMIT`, `DISTINCT ON` and `array_agg` of a sorted subquery. Cost: such tasks start with a batch of look-ups.

Test: `tests/regressions/queries/parallel_lookup_join_loses_order.py`.
