# If a leaving group changes its primary while the manager commits slowly, `remove-group` stops waiting for a replication slot and deletes the log with its unconfirmed transactions

Found at 3f5e11b6 by the model-run tests of the area `feed` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: until a primary has a `confirmed_version`, the replicated hold decides whether a slot exists. One function now names each holder that keeps a group from leaving. It has no cost.

Test: `tests/regressions/change_feed/failover_removes_group_that_slot_needs.py`.
