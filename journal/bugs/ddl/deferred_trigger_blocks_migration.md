# After a write to a table with a deferred trigger, a migration gets 55006 for GRANT, COMMENT, CREATE TRIGGER or a new table that references it

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/deferred_trigger_blocks_migration.py`.
