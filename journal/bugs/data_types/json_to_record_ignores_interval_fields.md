# json[b]_to_record reads "30" into a column of type interval day as 30 seconds, which are truncated, so zero is stored

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q9, Q11
- Expected: 30 days.
- Got: 00:00:00.
- Cause: src/sql/binder/bind_record_function.cc:82 casts the extracted text, so the fields apply only after parsing. Only a
  literal is parsed with them (src/sql/expression/coercion.cc:123).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `BindRecordColumn()` parses the text with the column's interval fields. `tests/sql/cases/json.sql` has further cases.

Test: `tests/regressions/data_types/json_to_record_ignores_interval_fields.py`.
