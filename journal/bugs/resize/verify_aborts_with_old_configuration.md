# `cluster verify` aborts with an uncaught exception on a host whose cluster.toml lacks a group that has been added

Found at 3f5e11b6 by the model-run tests of the area `resize` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the command compares the manager's number of groups with that of the file, and fails with both numbers. No cost.

Test: `tests/regressions/resize/verify_aborts_with_old_configuration.py`.
