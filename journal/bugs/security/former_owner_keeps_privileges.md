# After ALTER TABLE ... OWNER TO, the former owner still reads and writes the table if it was ever the target of a GRANT on it

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: S7, Q1
- Expected: 42501. PostgreSQL transfers the former owner's entries of the access list to the new owner.
- Got: The former owner's UPDATE commits.
- Cause: src/sql/ddl/table_alteration.cc:325 replaces `owner` and keeps grants[old owner]. objects.cc:74 does the same for schemas.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `TransferOwnership()` moves the former owner's entry to the new owner, for relations, schemas and types. `tests/cluster/test_privileges.py` has
more cases, which also run on PostgreSQL.

Test: `tests/regressions/security/former_owner_keeps_privileges.py`.
