# ON CONFLICT matches no unique index whose key or predicate has a timestamptz literal without an offset, such as coalesce(deleted_at, '1970-01-01')

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q6
- Expected: An upsert that repeats the index's text in the same session succeeds, as in PostgreSQL.
- Got: 42P10.
- Cause: CREATE INDEX stores the literal as a constant, but in a query
    src/sql/expression/coercion.cc:151 keeps it as a cast of text.
    src/sql/binder/bind_insert.cc:264-268 compares the two expressions structurally.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `InferArbiters()` reads such literals in the session's time zone, and the plan is shared only within that zone.
`tests/sql/cases/modification_clauses.sql` covers two zones.

Test: `tests/regressions/constraints/upsert_misses_index_with_timestamp_literal.py`.
