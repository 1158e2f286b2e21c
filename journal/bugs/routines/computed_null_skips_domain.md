# A computed NULL skips the NOT NULL domain of a field if its query reads any domain

Left by the fix of [null_row_skips_domains](null_row_skips_domains.md), and confirmed by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: that of [NOT VALID checks](result_row_skips_unvalidated_check.md), with the same limits. A query that reads a variable of a domain also keeps its NULLs, since an outer join can pad that variable.

Test: `tests/regressions/routines/computed_null_skips_domain.py`.
