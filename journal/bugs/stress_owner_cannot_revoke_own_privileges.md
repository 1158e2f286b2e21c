# An owner cannot revoke its own privileges, so a migration that makes a ledger append-only fails

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, S7 (docs/sql.md, Differences, states that an owner always has every privilege)
- Expected: As in PostgreSQL, the REVOKE succeeds and the owner's DELETE gets 42501.
- Got: The REVOKE fails with 0A000, and the DELETE succeeds.
- Cause: src/sql/ddl/roles.cc:206-210 refuses it, because src/sql/catalog/access.cc:64 gives an owner every privilege without an entry.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: none yet.

Test: `tests/regressions/stress_owner_cannot_revoke_own_privileges.py`.
