# In a failed transaction, Execute and Describe of one of its portals give 34000 instead of 25P02

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: wrong error
- Trigger: plain use
- Promise: C1
- Expected: 25P02, as in PostgreSQL 15, which tells the client to roll back.
- Got: 34000, portal does not exist.
- Cause: the error has closed the portal, and HandleExecute() (src/coordinator/session/protocol/extended_query.cc) looks it up first.
- Repeats: every run; the control has no error.

Fix: in a failed block, a missing portal gives 25P02. That includes one that never existed, for which PostgreSQL gives 34000.

Test: `tests/regressions/cursors/portal_of_failed_transaction_is_missing.py`.
