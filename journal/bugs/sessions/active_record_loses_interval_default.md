# ActiveRecord does not see the default of an interval column: create!(expires_after: nil) stores 7 days instead of NULL, and schema.rb omits the default

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: C2, C11, Q1
- Expected: as with PostgreSQL 15, a new record has 7 days, an explicit nil is stored as NULL, and the schema dump has default: "P7D".
- Got: a new record has nil. So an explicit nil counts as unchanged, the INSERT omits the column, and 7 days are stored. The dump has no default.
- Cause: src/sql/expression/expression_format.cc:18 formats the constants of a stored expression without the session's settings. ActiveRecord sets
  IntervalStyle to iso_8601, but pg_get_expr() returns '7 days'::interval instead of 'P7D'::interval, which its ISO 8601 parser turns into nil.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the system catalog prints constants with the session's `IntervalStyle` and `TimeZone`, in defaults, checks and indexes.
`tests/sql/cases/framework_statements.sql` compares them with PostgreSQL.

Test: `tests/regressions/sessions/active_record_loses_interval_default.py`.
