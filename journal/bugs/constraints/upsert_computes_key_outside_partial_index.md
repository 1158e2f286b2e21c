# An upsert computes the key of a partial global index for a row that the index excludes

Found by a model-run tester, in a comparison with PostgreSQL 15. d0d242a9 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: the conflict search routes an excluded row by NULL, and still checks its constraints. Entry writes, backfills and `verify` tested the predicate already.
Cost: the coordinator evaluates the predicate once more for each row, if the first key is an expression.

Test: `tests/regressions/constraints/upsert_computes_key_outside_partial_index.py`, `tests/sql/cases/partial_index_key_errors.sql`.
