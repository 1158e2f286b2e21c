# A rolled back table fails the commit

Found by a model-run tester, which compared random DDL with PostgreSQL while other DDL ran. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. At `READ COMMITTED` the snapshot can have moved, so the commit cannot tell this table from a dropped one. The access must record that its table is uncommitted.

Test: `tests/regressions/ddl/rolled_back_table_fails_commit.py`.
