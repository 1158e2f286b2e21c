# If the new configuration has the archive_location, the documented restore is refused on every host after the managers' hosts

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/restore_refuses_later_hosts.py`.
