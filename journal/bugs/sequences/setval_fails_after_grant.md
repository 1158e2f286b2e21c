# A setval() of an open transaction gives 40001 directly after a GRANT on the sequence on another coordinator

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
- Expected: setval() assigns the value, as in PostgreSQL 15.
- Got: 40001.
- Cause: the request names the sequence's version before the GRANT, so the manager refuses it. SendOperation()
  (src/sql/catalog/sequence_state.cc) cannot distinguish that from an assignment that preceded the GRANT, and so does not repeat it.
- Repeats: every run.

Fix: the manager lists the operations that it rejected in BatchResult::rejected_sequence_indexes, an added stored field, and SendOperation()
repeats only such an assignment. One that took effect before a GRANT that its own reply reports still gets 40001. Reading the sequence
before each setval() would need no field, but would cost a round trip.

Test: `tests/regressions/sequences/setval_fails_after_grant.py`.
