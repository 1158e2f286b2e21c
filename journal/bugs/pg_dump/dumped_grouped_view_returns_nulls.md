# Loaded into PostgreSQL, a dumped view that groups by a column with COLLATE "C" returns one row of NULLs

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: wrong (psql prints one error, and exits with 0)
- Trigger: plain use
- Promise: C3
- Expected: the view returns the totals.
- Got: pg_dump creates a placeholder view of NULLs, and its CREATE OR REPLACE VIEW gives "cannot change collation of view column".
- Cause: pg_attribute.attcollation of a view's column lacks the collation, so the placeholder has no COLLATE. AddViewReferences()
  (src/sql/system_catalog/dependency_tables.cc) causes a placeholder for every view whose text has "group" and whose table has a primary key.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_depend` lists a primary key only if the view's `GROUP BY` relies on it, so other views get no placeholder. A new view
also records the collation of each plain column. The error remains for a view that relies on a key and returns an expression with
a collation, or is from an earlier release.

Test: `tests/regressions/pg_dump/dumped_grouped_view_returns_nulls.py`.
