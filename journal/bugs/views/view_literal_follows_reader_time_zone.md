# A view with a timestamptz literal gives a different total to a reader in another time zone

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, D13
- Expected: 300 in every session, because CREATE VIEW fixes the literal's instant. The literal 'now' is fixed too.
- Got: 100 with TimeZone = 'Asia/Tokyo'; 'now' is the time of each read.
- Cause: a view is stored as text, which src/sql/binder/bind_from.cc:243 parses on each use, and
  src/sql/expression/coercion.cc:151 converts a literal that depends on settings with the settings of the executing session.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `CREATE VIEW` replaces each literal that depends on the session with its value, in UTC. A view of an earlier release keeps
its text until it is replaced. `tests/sql/cases/views_and_schemas.sql` has further cases.

Test: `tests/regressions/views/view_literal_follows_reader_time_zone.py`.
