# After a failover of a group without recent writes, every new base backup needs log that has expired, so nothing can be restored

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/expiry_deletes_log_of_later_backups.py`.
