# JDBC's DatabaseMetaData.getSQLKeywords() fails, although docs/clients.md lists DatabaseMetaData as working

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C1
- Expected: The list of keywords, as on PostgreSQL.
- Got: 0A000, function pg_get_keywords() is not supported.
- Cause: src/sql/system_catalog has no pg_get_keywords().
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_get_keywords()` returns the `word` and `catcode` of each keyword of the parser.

Test: `tests/regressions/sessions/jdbc_get_sql_keywords_fails.py`.
