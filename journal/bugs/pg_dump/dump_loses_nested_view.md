# Loaded into Snapshard, a pg_dump lacks each view that reads another view whose owner has its table by a grant

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C3, Q1
- Expected: the dump loads with all views. PostgreSQL checks table privileges when a view is read, not in CREATE VIEW.
- Got: CREATE VIEW gives 42501, "permission denied for table accounts", to the superuser. pg_dump sets each owner at once, and emits all grants last.
- Cause: BindViewDefinition() (src/sql/binder/binder.cc:97) leaves checks_view_owners_ set, so ExpandView() checks the privileges of the inner view's owner.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `CREATE VIEW` does not check the owners of inner views. Each query still does.

Test: `tests/regressions/pg_dump/dump_loses_nested_view.py`.
