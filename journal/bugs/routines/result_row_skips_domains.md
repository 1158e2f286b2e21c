# A function returns a row whose fields violate their domains, if it returns a table's row type, a TABLE or output parameters

Found by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: `AddResult()` checks each field against its declared domain. Values do not carry their domain, so it accepts a NULL and ignores `NOT VALID` checks unless the row's query uses no domain.
Cost: each call that returns rows looks up their type, and evaluates the checks for each row.

Test: `tests/regressions/routines/result_row_skips_domains.py`.
