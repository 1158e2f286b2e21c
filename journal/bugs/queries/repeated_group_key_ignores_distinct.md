# If two GROUP BY keys are the same column, as through a view, aggregates ignore DISTINCT, ORDER BY and WITHIN GROUP

Found at 3f5e11b6 by the model-run tests of the area `reports` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `IsGroupedBy()` skips a repeated key. A hash aggregate now fails with XX000 for a call with `DISTINCT` or an order, instead of ignoring it.

Test: `tests/regressions/queries/repeated_group_key_ignores_distinct.py`.
