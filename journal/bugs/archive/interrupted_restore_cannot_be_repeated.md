# A restore that is killed while it installs its members cannot be repeated, and its cluster does not start

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: each staging directory is renamed once all are complete, and removed once its member is installed. While a host has such a directory, a repetition completes the installation.

Test: `tests/regressions/archive/interrupted_restore_cannot_be_repeated.py`.
