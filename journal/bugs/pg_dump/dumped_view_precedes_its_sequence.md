# Loaded into PostgreSQL, a pg_dump lacks a view that calls nextval() of a sequence whose name sorts after the view's

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C3
- Expected: the dump creates the sequence before the view.
- Got: CREATE VIEW comes first, and gives 42P01. The same holds for any other regclass literal in a view.
- Cause: AddViewReferences() (src/sql/system_catalog/dependency_tables.cc) lists no pg_depend row for the relations of regclass literals.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_depend` lists the relations of a view's `regclass` literals. A read of it therefore binds each view that has a string
literal.

Test: `tests/regressions/pg_dump/dumped_view_precedes_its_sequence.py`.
