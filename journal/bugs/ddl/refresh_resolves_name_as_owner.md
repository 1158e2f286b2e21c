# REFRESH looks up its view's name as the view's owner, so it refreshes another view and leaves the named one stale, or fails

Found at 3f5e11b6 by the model-run tests of the area `privileges` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the statement runs as its caller, and only its row work runs as the owner, through `RoutineHost::RunAsOwner()`.

Test: `tests/regressions/ddl/refresh_resolves_name_as_owner.py`.
