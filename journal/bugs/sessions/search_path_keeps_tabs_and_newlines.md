# A search_path value with a newline or a tab between its schemas silently skips the schema after it, so a write goes to another schema's table

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: C11
- Expected: As in PostgreSQL, all white space around the names is ignored, and the row is inserted into tenant.payments.
- Got: The row is inserted into public.payments.
- Cause: src/coordinator/session/variables/variable_definitions.cc:151 skips only the space character, so other white space becomes part of the name.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `SplitIdentifiers()` skips all white space around a name, truncates it to 63 bytes, and refuses a malformed list with 22023.
`tests/sql/cases/session_variables.sql` compares it with PostgreSQL.

Test: `tests/regressions/sessions/search_path_keeps_tabs_and_newlines.py`.
