# If the new configuration has the archive_location, the documented restore is refused on every host after the managers' hosts

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a restore records each member in the archive before it installs it. Once the cluster has archived its log, only a recorded member is refused, because it would have forgotten its votes.
A cluster without any record, as from 3f5e11b6, is refused as before.

Test: `tests/regressions/archive/restore_refuses_later_hosts.py`.
