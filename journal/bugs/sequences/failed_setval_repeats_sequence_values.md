# A setval() that failed during a partition takes effect afterwards, so nextval() repeats values

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ordinary fault
- Promise: D15, G1, G12
- Expected: after setval() has failed with 57P03 and was repeated on another coordinator, nextval()
  returns each value once.
- Got: 1001, 1002, 1003, and once the partition has healed 1001, 1002, 1003 again.
- Cause: ManagerProxy::UpdateCounter() (src/coordinator/transaction/manager_proxy.cc:243) leaves the
  assignment in its batch when the wait times out. HandleSessionExpired() removes the assignments
  of outstanding_batches_ only, so the new session sends those of unsent_batches_, however late.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `UpdateCounter()` withdraws its assignment from the batch when it stops waiting. A copy that was already sent can take effect only until the
manager expires the session.

Test: `tests/regressions/sequences/failed_setval_repeats_sequence_values.py`.
