# While a new group is down during its copy, the failover of a source stops writes for over 10 s

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resize/export_backlog_delays_failover.py`.
