# An owner cannot revoke its own privileges, so a migration that makes a ledger append-only fails

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, S7 (docs/sql.md, Differences, states that an owner always has every privilege)
- Expected: As in PostgreSQL, the REVOKE succeeds and the owner's DELETE gets 42501.
- Got: The REVOKE fails with 0A000, and the DELETE succeeds.
- Cause: src/sql/ddl/roles.cc:206-210 refuses it, because src/sql/catalog/access.cc:64 gives an owner every privilege without an entry.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: The privileges that an owner lacks are an entry of `grants` under the empty name, so the encoding is unchanged. Access lists omit them, and a
backup has a REVOKE for them (`test_backup_round_trip.py`, `test_pg_dump.py`). `tests/cluster/test_privileges.py` has more cases, which also run on
PostgreSQL.

Test: `tests/regressions/security/owner_cannot_revoke_own_privileges.py`.
