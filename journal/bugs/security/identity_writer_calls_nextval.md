# A role with only INSERT on a table can call nextval() on its identity sequence, on which it has no privilege

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: S7, D12 (docs/sql.md, Roles, states the difference)
- Expected: 42501, as in PostgreSQL.
- Got: The role exhausts the sequence without writing a row, and the owner's INSERT then fails with 2200H.
- Cause: src/sql/catalog/catalog_functions.cc:151-164 skips the privilege check for every call, not only for the column's default.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `nextval()` always checks the privilege. `MakeDefaultValue()` gives a write an internal function without the check for the default of an identity
column. Stored definitions are unchanged. `tests/cluster/test_privileges.py` has more cases.

Test: `tests/regressions/security/identity_writer_calls_nextval.py`.
