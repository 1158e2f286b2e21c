# NULLIF of a date and a timestamp, or of a timestamp and a timestamptz, returns the type of its second operand

Found by the model-run tests of the area `reports`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q9
- Expected: the type of the first operand, as in PostgreSQL 15, which has operators for these pairs of types.
- Got: the wider type. A difference of dates is then an interval, and AT TIME ZONE converts in the opposite direction.
- Cause: src/sql/expression/resolver.cc:277 converts the result, and not only the compared value, to the operand type of "=".
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: none yet. Converting the operand only for the comparison gave PostgreSQL's results, but was reverted: it broke stored views
(`schemas_upgrade_breaks_view_with_nullif.md`). Views and backups of both releases are SQL text that relies on the wider type. A fix must
add a cast to that text in an upgrade, and in a restore of an earlier release's backup. Casting the result of NULLIF avoids the bug.

Test: `tests/regressions/reports_nullif_converts_date_to_timestamp.py`.
