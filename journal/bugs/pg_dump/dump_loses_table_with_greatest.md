# Loaded into PostgreSQL, a pg_dump lacks each table that has GREATEST or LEAST in a check, a default or a generated column

Found by the model-run tests of the area `administration`. 5a984fe and 45c4b11 both have the bug.

- Severity: promise (the copy lacks the table and its rows; psql prints errors and exits with 0)
- Trigger: plain use
- Promise: C3
- Expected: the dump has GREATEST(...) and LEAST(...), and PostgreSQL gets the tables, their rows and the index.
- Got: CREATE TABLE and CREATE INDEX give 42883, "function greatest(integer, integer) does not exist".
- Cause: both constructs are bound as calls, and FormatCall() (src/sql/expression/expression_format.cc) quotes a function name that is a
  keyword. PostgreSQL has no function "greatest" or "least".
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: both are printed as keywords. The resolver still has the quoted names of earlier backups. Of 916 calls, operators, casts and constructs that were tried in definitions,
PostgreSQL 15 refused the printed text of no others, apart from [those that it does not consider immutable](../pg_dump/dump_loses_table_with_to_char.md).

Test: `tests/regressions/pg_dump/dump_loses_table_with_greatest.py`.
