# The archived rows of a group whose add-group was canceled never expire

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/canceled_group_never_expires.py`.
