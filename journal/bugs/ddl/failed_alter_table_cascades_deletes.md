# An ALTER TABLE that reports an error has deleted rows through the ON DELETE CASCADE of a foreign key that it never added

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D8, D3
- Expected: after the failed statement, `entries` has all of its 20000 rows.
- Got: 10000 rows, and no foreign key.
- Cause: src/sql/ddl/ddl_editor.h:150 publishes a NOT VALID key of an online build as kNotValid, and src/sql/ddl/ddl_editor.cc:82
disables referential actions only for kBuilding. The key cascades while the statement's other constraint is validated.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the planner runs no action of a key with a `builder_id`, whatever its state, and raises 40001 if a row needs one.
`AReferentialActionWaitsForTheBuild` covers each action and both outcomes.

Test: `tests/regressions/ddl/failed_alter_table_cascades_deletes.py`.
