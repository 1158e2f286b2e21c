# After ADD COLUMN on a table that a view groups by its primary key, every backup fails, although the view still works

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17, C3 (docs/operations.md excepts only views that are cyclic, ambiguous or too deep)
- Expected: the backup succeeds, and the view's printed definition is valid SQL, as in PostgreSQL.
- Got: "a restore would fail at view public.balances: column "a.owner" must appear in the GROUP BY clause", and no backup. `pg_get_viewdef` returns
the same text, which CREATE VIEW refuses with 42803; `pg_dump` uses that function.
- Cause: src/sql/catalog/format.cc:96 prints a table whose column list has changed as `(SELECT columns FROM table)`, which has no primary key for the
functional dependency, unless the view uses all its columns. RENAME COLUMN and DROP COLUMN take the same branch. src/sql/dump/schema_dump.cc:206 then fails the whole backup.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a relation is printed by its name unless a changed column could alter the query's meaning. Otherwise it gets the `"whole
row"` subquery, which the binder treats as the relation itself. PostgreSQL does not, so there a view that also has `*` or a
renamed column still loses the primary key, and later columns in `to_jsonb(t)`. `tests/cluster/test_random_round_trips.py` covers
other forms.

Test: `tests/regressions/backup/add_column_under_grouped_view_fails_backups.py`.
