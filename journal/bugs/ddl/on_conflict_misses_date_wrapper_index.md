# ON CONFLICT gives 42P10 for a unique index that calls an IMMUTABLE wrapper of to_char(date, ...)

Found by a model-run tester of the fixes for routines and the archive. It showed in a comparison with PostgreSQL 15. 3f5e11b6 refuses such an index with 42P17.

Cause: `MakeSessionIndependent()` stores the body with a cast to timestamp, and `InferArbiters()` inlines it with the cast to timestamptz.

Fix: the inference applies the same rewrite. Such an index now also needs cluster version 5, because 3f5e11b6 could not restore it after a rollback.

Test: `tests/regressions/ddl/on_conflict_misses_date_wrapper_index.py`.
