# A query's row of only NULLs skips the NOT NULL domains of a row variable or a result, if its columns have the names of the fields

Left by the fix of [missing_row_violates_domain](missing_row_violates_domain.md), and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: such a row is checked if its query reads no row variable and no table with a domain, calls no routine and casts to no domain. No cost.
Any other query's row of NULLs is still accepted, because values do not carry their domain. A write to a table checks each value.

Test: `tests/regressions/routines/null_row_skips_domains.py`.
