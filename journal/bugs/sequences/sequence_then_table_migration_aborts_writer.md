# A migration that alters a sequence and then its table aborts open writers

Found at 99d0e2c8 by a model-run tester of the area `sessions` (promise, rare use), in a comparison with PostgreSQL 15 and release 3f5e11b6.
It is a regression of the fix of [alter_sequence_blocks_no_nextval](alter_sequence_blocks_no_nextval.md). The test's docstring has the symptom and the cause.
Beside 15 such migrations, 69 of 574 READ COMMITTED transactions with two `INSERT` statements failed, against none of 624 in that release.

Fix: as in PostgreSQL, `nextval()` and `setval()` hold `ROW EXCLUSIVE` on their sequence until the transaction ends. It is an implicit lock (`TableAccess::kObjectLock`),
so it needs no message, and no commit validates it. `ALTER SEQUENCE` then waits for the writer.

Cost: DDL on a sequence waits for the open transactions that have used it. A migration that alters the table first can now deadlock with a transaction that calls `nextval()` before
its first write, as in PostgreSQL. `AnOutdatedDefinitionHasNoEffectOnTheCounter` had such a transaction open during its DDL, and now draws its first value before `BEGIN`.

Test: `tests/regressions/sequences/sequence_then_table_migration_aborts_writer.py`.
