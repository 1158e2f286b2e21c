# A migration that alters a sequence and then its table aborts open writers

Found at 99d0e2c8 by a model-run tester of the area `sessions` (promise, rare use), in a comparison with PostgreSQL 15 and release 3f5e11b6.
It is a regression of the fix of [alter_sequence_blocks_no_nextval](alter_sequence_blocks_no_nextval.md). The test's docstring has the symptom and the cause.
Beside 15 such migrations, 69 of 574 READ COMMITTED transactions with two `INSERT` statements failed, against none of 624 in that release.

Fix: none yet. A migration avoids it if it alters the table first.

Test: `tests/regressions/sequences/sequence_then_table_migration_aborts_writer.py`.
