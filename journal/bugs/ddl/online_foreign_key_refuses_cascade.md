# While a foreign key with ON DELETE CASCADE is added online, deleting a referenced row fails with 23503

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D2, D11
- Expected: the DELETE succeeds, as it does both before and after the statement, or it waits or gets 40001.
- Got: 23503, which a client does not retry.
- Cause: src/sql/ddl/ddl_editor.cc:82-83 turns the actions of a kBuilding key into NO ACTION, so
src/sql/planner/foreign_keys.cc:380 reports a violation. The same lines cover SET NULL, SET DEFAULT and ON UPDATE.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a row that needs an action of an unfinished key gives 40001, so an autocommit statement is retried for up to 20 s.
`AReferentialActionWaitsForTheBuild` covers each action and both outcomes.

Test: `tests/regressions/ddl/online_foreign_key_refuses_cascade.py`.
