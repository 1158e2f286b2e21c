# An ALTER TABLE whose default depends on the OID of an object from the same statement aborts the coordinator

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: Q1, L14
- Expected: the statement succeeds or fails, and other sessions continue.
- Got: the coordinator exits, and all its connections are lost.
- Cause: the editor runs with provisional IDs and again with reserved ones. The default is NULL only in the second run, so
src/sql/ddl/table_alteration.cc:173-191 allocates one more ID, and the CHECK at src/sql/ddl/ddl_steps.cc:51 fails.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `EditCatalog()` discards a run that has used more IDs than it had reserved, and repeats it with that many.
The count grows with each repetition and is bounded by the statement.

Test: `tests/regressions/ddl/default_with_object_id_aborts_coordinator.py`.
