# Loaded into PostgreSQL, a pg_dump lacks a table whose generated column uses to_char() or casts a date to text

Found by the model-run tests of the area `administration`. 5a984fe and 45c4b11 both have the bug.

- Severity: promise (the copy lacks the table and its rows; psql prints errors and exits with 0)
- Trigger: plain use
- Promise: C3, D12
- Expected: either the definitions give 42P17, as in PostgreSQL, or their dump loads there.
- Got: they are accepted, and PostgreSQL refuses their dump with 42P17, "generation expression is not immutable".
- Cause: BindRowExpression() (src/sql/ddl/constraints.cc) takes every function without kUsesSettings for immutable. PostgreSQL 15 also
  refuses to_char(), to_date(), to_number(), convert_to(), date_trunc() with a zone, and the text of a date, a timestamp, an interval,
  an enum or an array.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: see [portable definitions](../../portable-definitions.md). These options had been rejected before:

- Giving 42P17 breaks programs that follow the documents of 45c4b11, whose docs/clients.md allows an interval's text in indexes and generated columns. Existing tables would still be dumped.
- Printing the cast as `textin(date_out(...))` or `textin(interval_out(...))` fails too in PostgreSQL 15. Those functions and every overload of `to_char`, `to_date` and `to_number` are stable there.
- An immutable wrapper needs `CREATE FUNCTION`, so the dump would no longer load into Snapshard.
- A plain column in the dump would silently lose the definition.

Test: `tests/regressions/pg_dump/dump_loses_table_with_to_char.py`.
