# A sequence that a view names in nextval('...') can be dropped, and the view then draws from the next sequence of that name

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, D19 (docs/sql.md lists the missing dependency as a difference)
- Expected: DROP SEQUENCE fails with 2BP01, as in PostgreSQL.
- Got: it succeeds; the view fails with 42P01, and returns 1 a second time once the name exists again.
- Cause: src/sql/ddl/objects.cc:106-113 keeps the literal only in the view's text, so ListDependentViews()
(src/sql/ddl/removal.cc:228) does not find the view.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `RemoveObject()` finds the views whose `regclass` literals denote the relation, including those of earlier releases. Each dropped
relation costs a text search in all views, and the binding of those that contain its name.
`tests/sql/cases/object_dependencies.sql` has further cases.

Test: `tests/regressions/views/view_regclass_literal_has_no_dependency.py`.
