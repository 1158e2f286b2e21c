# After a backup and a restore that both exit with 0, a generated column, an index or a check that calls a function has another meaning

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the dump binds each inlined call as a restore would. If the body differs, it prints `snapshard_saved_call(call, 'bound body')`, which only a superuser's restore accepts. This needs no new stored state, so it covers existing tables. Without a saved body, a restore also looks for types in `public` and in the function's schema. Cost: 3f5e11b6 cannot restore such a definition. A `pg_dump` must suit PostgreSQL, and still has only the call.

Test: `tests/regressions/backup/restore_rebinds_function_in_index.py`.
