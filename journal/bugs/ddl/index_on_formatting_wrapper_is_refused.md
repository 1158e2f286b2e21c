# CREATE INDEX gives 42P17 for an IMMUTABLE function that formats a date, an array or an enum, although no setting changes its result

Found at 3f5e11b6 by the model-run tests of the area `clients`, as part of [index_on_immutable_wrapper_is_refused](index_on_immutable_wrapper_is_refused.md). The test's docstring has the promise, the symptom and the cause.

Fix: `MakeSessionIndependent()` accepts a formatting function if the text of its arguments' types is fixed, and the label of an enum column, because RENAME VALUE rebuilds the index.
`to_char()` takes a date as a timestamptz, and some zones skip a day, so the stored body formats a timestamp instead. Its key is the one that PostgreSQL computes in UTC.
The stored expression uses only functions that 3f5e11b6 has. No cost.

Test: `tests/regressions/ddl/index_on_formatting_wrapper_is_refused.py`.
