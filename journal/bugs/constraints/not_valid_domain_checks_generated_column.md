# A NOT VALID domain check blocks an UPDATE that changes no input of the generated column

Found by the model-run tests of the area `review`. Line numbers are those of the tested commit.

- Severity: minor (45c4b11 has no NOT VALID for domains)
- Trigger: plain use
- Promise: D17, Q1
- Expected: UPDATE 1, as in PostgreSQL.
- Got: 23514.
- Cause: is_assigned in WriteRowOperator (c20bb9b) holds for every generated column.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a generated column counts as assigned only if one of its inputs is. Unlike PostgreSQL, `SET fee = DEFAULT` does not check the unchanged value.

Test: `tests/regressions/constraints/not_valid_domain_checks_generated_column.py`.
