# The owner of a schema cannot drop another role's table in that schema

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, S7
- Expected: DROP TABLE succeeds, as in PostgreSQL 15.
- Got: 42501, must be owner of table.
- Cause: src/sql/ddl/removal.cc:65 uses OpenRelation(), which accepts only the relation's owner (ddl_editor.cc:178).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: In a DROP, `CheckOwner()` also accepts the owner of the object's schema, for relations, indexes and types. `tests/cluster/test_privileges.py` has
more cases, which also run on PostgreSQL.

Test: `tests/regressions/security/schema_owner_cannot_drop_table.py`.
