# With the collation C or POSIX, upper(), lower() and ILIKE convert letters outside ASCII

Found by a model-run comparison with PostgreSQL 15, in the audit of ignored options. The test's docstring has the promise, the symptom and the cause.

Open. The binder knows the collation, so it could choose ASCII variants of these functions. But an index on `lower(code)` of release 0.5.0 stores today's function:
queries and `ON CONFLICT` would stop matching it. The fix needs a cluster version, and a conversion and rebuild of such indexes. An index on `lower(code COLLATE "C")` has not even kept the clause.

Test: `tests/regressions/data_types/collation_c_does_not_limit_letter_case.py`.
