# Loaded into PostgreSQL, a pg_dump lacks a unique index on a cast to a domain with a check

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C3
- Expected: the dump has the cast, and the index exists in PostgreSQL.
- Got: CREATE UNIQUE INDEX gives 42883, "function snapshard_check_domain(...) does not exist".
- Cause: an index stores the expanded check (see ddl/indexed_domain_cast_is_stale), and pg_get_indexdef() prints that function call.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: as for [the stale cast](../ddl/indexed_domain_cast_is_stale.md).

Test: `tests/regressions/pg_dump/dumped_index_calls_internal_function.py`.
