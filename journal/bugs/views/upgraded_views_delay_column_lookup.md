# After an upgrade, a query for one table's columns binds every earlier view with GROUP BY, and can exceed statement_timeout

Found by the model-run tests of the area `collations`.

- Severity: needless failure
- Trigger: an upgrade from f82de28 or 45c4b11 with many or complex views that contain the word "group"
- Promise: C14, O24
- Expected: pg_attribute lists a table's columns in milliseconds, as it does before the upgrade and on 5a984fe.
- Got: 57014 under a timeout of 1 s. With 500 views of 162 table references each, every such query takes 1.3 s instead of 5 ms.
- Cause: since 595fc44d, WriteAttributes() (src/sql/system_catalog/relation_tables.cc) calls AddLegacyCollations() for all views in each scan,
  whichever rows and columns the query needs. The result is not cached.
- Repeats: every run.

Fix: only a view that itself reads a table can group by a primary key, so no other view is bound. Each scan still binds those views, until they are replaced.

Test: `tests/regressions/views/upgraded_views_delay_column_lookup.py`.
