# COPY with HEADER match accepts an empty file, so a reload from a failed export commits an empty table

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C12, C13, Q1
- Expected: As in PostgreSQL, the missing header fails with 22P04, which rolls the preceding DELETE back.
- Got: COPY 0, and the transaction commits.
- Cause: src/pgwire/copy_reader.cc:134-135 returns at the end of the data without testing whether the header was read.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `ReadTextualRow()` fails with 22P04 if the data ends, or has its end marker, before the header.
`tests/sql/cases/application_habits.sql` has both cases.

Test: `tests/regressions/copy_command/copy_header_match_accepts_empty_input.py`.
