# After a write to a table with a deferred trigger, a migration gets 55006 for GRANT, COMMENT, CREATE TRIGGER or a new table that references it

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: the check compares the table's definitions without what no event depends on: grants, comments, policies, publications, names of constraints, incoming foreign keys, other triggers and new partitions.
In a model-run comparison of 75 statements with PostgreSQL 15, none succeeds that PostgreSQL refuses. An event stores the names of its table, trigger and columns, so renaming them still gives 55006, as does `DROP INDEX`.
Cost: two copies of the definition for each DDL statement that changes such a table.

Test: `tests/regressions/ddl/deferred_trigger_blocks_migration.py`.
