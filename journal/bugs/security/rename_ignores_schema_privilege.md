# The owner of a relation renames it without the CREATE privilege on its schema, and so takes any free name there

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: S7
- Expected: 42501, as in PostgreSQL 15. Renaming a column or a constraint needs no such privilege.
- Got: ALTER TABLE, INDEX, VIEW and SEQUENCE ... RENAME TO succeed.
- Cause: DdlEditor::RenameObject() (src/sql/ddl/objects.cc:143) checks only the ownership.
- Repeats: every run; the control keeps the privilege.

Fix: RENAME TO of a relation requires CREATE on its schema. An owner without that privilege now gets 42501.

Test: `tests/regressions/security/rename_ignores_schema_privilege.py`.
