# A setval() that directly precedes a GRANT on its sequence takes effect, but gives 40001

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: needless failure, minor
- Trigger: plain use
- Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
- Expected: setval() succeeds, as in PostgreSQL 15.
- Got: 40001 for about 1 call in 10 beside a loop of GRANT and REVOKE.
- Cause: ManagerProxy::UpdateSequence() (src/coordinator/transaction/manager_proxy.cc) fails whenever the reply brings a newer version of
  the sequence, also if rejected_sequence_indexes lacks the operation.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.

Fix: setval() fails only if the manager has rejected it.

Test: `tests/regressions/sequences/applied_setval_fails_before_grant.py`.
