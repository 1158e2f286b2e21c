# A CSV file with Czech, Slovak or Slovenian dates such as "4. 3. 2024" (4 March), which PostgreSQL refuses, loads with day and month swapped

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, C12
- Expected: psql's copy fails with 22007, as with PostgreSQL 15. The form is not among the date inputs of docs/sql-types.md.
- Got: COPY 2, and the rows have 2024-04-03, in the date and in the timestamptz column. A daily file loads that way on days 1 to 12 of each month.
- Cause: src/sql/types/datetime_parser.cc:90 skips any number of "-", "/" and "." between date fields, and line 46 skips the spaces after them.
  PostgreSQL reads "4." as one token and refuses it. (It does read "4.3.2024", without spaces, as 3 April.)
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a date of three numbers that has `-`, `/` or `.` must have only that character between them. This also refuses the
Danish `4/3-2024` and `4/3 2024`. `tests/sql/cases/datetimes.sql` compares the combinations with PostgreSQL.

Test: `tests/regressions/copy_command/csv_date_swaps_day_and_month.py`.
