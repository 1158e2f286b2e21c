# A table that was created from a materialized view makes a restore drop a domain's NOT NULL

Found by a model-run tester, by varying [the case of the view alone](null_in_materialized_view_drops_domain_constraint.md). The test's docstring has the promise, the symptom and the cause.

Result: besides that, an `UPDATE` of another column of such a row gives 23502, which it does not in PostgreSQL 15, and loading a `pg_dump` fails at that table.

Fix: none yet. `CREATE TABLE AS` could treat each column of a materialized view as one that an outer join can pad.

Test: `tests/regressions/backup/table_from_materialized_view_drops_domain_constraint.py`.
