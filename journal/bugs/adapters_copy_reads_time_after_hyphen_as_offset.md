# COPY stores midnight for the timestamp 2024-03-04-10:30:15

Found by the model-run tests of the area `adapters`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use. A hyphen joins the date and a time before 16:00, as in the output of `date +%F-%T`.
- Promise: Q1, C12
- Expected: 22007, as in PostgreSQL 15, or else the time 10:30:15.
- Got: COPY 1. The timestamp column has 00:00:00, and the timestamptz column midnight at the offset -10:30:15. Literals and parameters share the parser.
- Cause: ParseToken() (src/sql/types/datetime_parser.cc:95) takes a hyphen directly after a complete date for the sign of an offset. If the
  date has hyphens itself, PostgreSQL reads a fourth date field there, and refuses it.
- Repeats: 3 of 3 runs; control, with a space before the time, 0 of 1. Both 5a984fe and 45c4b11 have the bug.

Fix: none yet.

Test: `tests/regressions/adapters_copy_reads_time_after_hyphen_as_offset.py`.
