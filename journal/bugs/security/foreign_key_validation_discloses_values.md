# A failed foreign key validation shows a value of a table to a role that has no privilege on that table

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: S9, S7
- Expected: 23503 without the key's value.
- Got: DETAIL: Key (number)=(4111-secret) is not present in table "cards".
- Cause: src/sql/ddl/row_work.cc:92 puts the values in `detail` instead of `row_detail`, so the check of session_state.cc:117 is skipped.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: The values travel in `row_detail`, with the referencing table as `row_table_id`. A NULL in a MATCH FULL key is printed as `null`.

Test: `tests/regressions/security/foreign_key_validation_discloses_values.py`.
