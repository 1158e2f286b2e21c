# A GRANT on a sequence to another role fails an open transaction's next nextval() with 40001

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
- Expected: the transaction commits, as in PostgreSQL 15.
- Got: 40001.
- Cause: a request for values names the version of the sequence's whole definition (committed_version, src/sql/catalog/catalog.cc),
  which includes its grants.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: a request names the newest known version that differs only in its owner, grants or comment. A draw or a read is repeated if
its reply brings such a version. For `setval()`, see `sequences/setval_fails_after_grant.md`.

Test: `tests/regressions/sequences/grant_on_sequence_aborts_open_transaction.py`.
