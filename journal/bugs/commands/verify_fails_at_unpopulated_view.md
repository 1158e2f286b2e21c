# `cluster verify` exits with 1 on an intact cluster that has an unpopulated materialized view with an enum column, and skips its remaining checks

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use).

Cause: the check of enum labels queried a materialized view that cannot be read before its first `REFRESH`.

Fix: such a view has no rows, so that query is left out. It has no foreign keys, checks or deferrable keys, which are the other checks by query.

Test: `tests/regressions/commands/verify_fails_at_unpopulated_view.py`.
