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

Fix: such a hyphen gives 22007, also in `today-1`. The type `date` still accepts it after a written date, whose value it cannot change.
A comparison with PostgreSQL 15 also found that `2024-03-04 PM` was midnight. It is now noon.

Cost: stored views and backups must stay valid, so a literal in any view, even a new one, is still read with an offset. A stored check that casts such text fails.
The comparison left obscure differences, such as `epoch 10:30`, `Mar 4 -02 2024` and `10:30 PM-02`.

Test: `tests/regressions/copy_command/copy_reads_time_after_hyphen_as_offset.py`.
