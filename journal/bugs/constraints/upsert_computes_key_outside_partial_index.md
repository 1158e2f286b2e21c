# An upsert computes the key of a partial global index for a row that the index excludes

Found by a model-run tester, in a comparison with PostgreSQL 15. d0d242a9 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/constraints/upsert_computes_key_outside_partial_index.py`.
