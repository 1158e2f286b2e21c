# `cluster verify` exits with 1 on an intact cluster that has an unpopulated materialized view with an enum column, and skips its remaining checks

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/commands/verify_fails_at_unpopulated_view.py`.
