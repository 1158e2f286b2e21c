# In a view, schema.table.column reads an inner relation whose alias is the table's name

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use, with an unusual alias
- Promise: Q1, D13
- Expected: As in PostgreSQL and outside a view, a name with a schema never denotes an alias.
- Got: The view counts 0 rows instead of 1, also in 45c4b11. If the alias is that of another table,
    CREATE VIEW now fails with 42P01; 45c4b11 created a view with wrong rows.
- Cause: FindRange() in src/sql/binder/scope.cc accepts `written_schema`, which BindRelation() in
    src/sql/binder/bind_from.cc sets and an alias does not clear.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `FindRange()` compares the written schema only for a relation without an alias. An existing view of this form changes its
result to the right one.

Test: `tests/regressions/views/view_qualifier_matches_alias.py`.
