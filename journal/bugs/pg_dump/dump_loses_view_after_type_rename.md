# After ALTER TYPE ... RENAME, pg_dump succeeds, but its output cannot restore a view that uses a column named after that type

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C3, D17
- Expected: The restored view returns new and paid, as the original still does.
- Got: The restore fails with: column "status" does not exist.
- Cause: src/sql/binder/view_format.cc (FormatViewQuery) replaces the type's name in a cast. That also renames the unnamed
    output column of the cast, while the references to that column keep the old name.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a select item that is named after a renamed type gets its old name as an alias.

Test: `tests/regressions/pg_dump/dump_loses_view_after_type_rename.py`.
