# GRANT ... ON ALL TABLES IN SCHEMA aborts the coordinator if the schema contains an enum or a domain

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: Q1, S7, D17
- Expected: The GRANT from docs/sql.md succeeds.
- Got: The coordinator aborts on `virtual_table != nullptr` (catalog.cc:65), which ends all its sessions.
- Cause: src/sql/ddl/roles.cc:178-181 takes every non-sequence object of the schema, including user types. Line 196 then calls
  GetOwnedObject() on an empty Relation, before the ownership check of line 198, so a role without privileges reaches it too.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `ResolveGrantObjects()` takes only the objects that are relations. The schema of `tests/cluster/test_privileges.py` now has an enum and a domain,
which covers REVOKE too.

Test: `tests/regressions/resource_limits/grant_on_all_tables_aborts_coordinator.py`.
