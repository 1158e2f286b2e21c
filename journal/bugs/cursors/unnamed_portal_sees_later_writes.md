# The unnamed portal returns writes that were made between its Bind and its Execute

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the balance at the time of Bind, as in PostgreSQL 15 and as from a named portal (the control).
- Got: the balance after a later UPDATE of the same transaction, or after a later commit of another session.
- Cause: Session::HandleBind() (src/coordinator/session/protocol/extended_query.cc) starts only named portals. The unnamed one takes
  its command ID, and the transaction's first snapshot, at Execute.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: the unnamed portal of a read starts at Bind too, unless its Execute has been received and follows with at most a Describe between them.
As for a named portal, a statement that locks or writes starts at its first Execute.

Test: `tests/regressions/cursors/unnamed_portal_sees_later_writes.py`.
