# After an upgrade from 0.1.0, a view that reads information_schema or pg_user reads another system view: it returns wrong rows or fails, and every backup fails

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: O24, Q1, O17
- Expected: the views return what they returned in 0.1.0, and the backup that the changelog recommends after the upgrade succeeds.
- Got: `SELECT count(*) FROM pg_user` counts the rows of pg_statio_all_tables; a view of information_schema.views lists the tables too; a view of
information_schema.columns returns no row; and `snapshard backup` exits with 1: "a restore would fail at view public.column_names".
- Cause: src/sql/system_catalog/system_catalog.cc:70 numbers the system views by their position in kViews, and ViewReference::relation_id stores that
number. pg_statio_all_tables was inserted in the middle of the list, so the IDs of pg_user and of all 10 information_schema views moved by one.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: both numberings can be in one directory, so the catalog corrects an ID by the name in the view's text or in the `regclass`
constant. `tests/unit/stored_ids` pins the IDs of all functions and system relations, and the order of their columns.
`tests/cluster/test_released_definitions.py` covers it in CI, on archives of both releases.

Test: `tests/regressions/upgrades/upgrade_redirects_views_of_system_views.py`.
