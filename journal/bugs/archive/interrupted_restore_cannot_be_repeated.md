# A restore that is killed while it installs its members cannot be repeated, and its cluster does not start

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/interrupted_restore_cannot_be_repeated.py`.
