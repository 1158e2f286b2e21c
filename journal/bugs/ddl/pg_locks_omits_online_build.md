# pg_locks shows no lock of an online build, so the session that blocks other DDL cannot be found

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C14, O29 (docs/locks.md: Finding the holder)
- Expected: a row with the build's pid for the table.
- Got: no row.
- Cause: src/coordinator/session/state/session_state.cc:223-224 lists only the session's own transaction, and the build's locks belong
to others (src/sql/ddl/online_build.cc:163,179).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a session also lists the requests that its client has at the manager in other transactions, which covers the builder and each step.

Test: `tests/regressions/ddl/pg_locks_omits_online_build.py`.
