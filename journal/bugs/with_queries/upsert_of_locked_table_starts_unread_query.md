# An upsert without a conflict starts the WITH query of its DO UPDATE, if the statement also locks the upsert's table

Found by the model-run tests of the area `conjuncts`. Line numbers are those of the tested commit.

- Severity: wrong, in an order that PostgreSQL documents as unpredictable
- Trigger: plain use
- Promise: Q1
- Expected: the unread UPDATE precedes the unread DELETE, as in PostgreSQL 15.
- Got: the DELETE runs first.
- Cause: VisitInsert() (src/sql/planner/modification_order.cc) counts DO UPDATE as certain if another node uses the table, because
  a query that runs on demand could change the conflicting row between its lock and its write.

Fix: DO UPDATE reads its queries on demand whenever rows can be interleaved. If one changes the conflicting row, `WriteRow` skips that row, as PostgreSQL does.
Random statements showed two further mistakes, which this would have exposed more often: the assignments were visited before the condition, and an unread
modification was not interleaved with a query that the statement had skipped. Of 33,654 random statements, 459 now agree with PostgreSQL 15.
Two that fail with 21000 there, and did here, now fail with another SQLSTATE. `tests/sql/cases/interleaved_queries.sql` has further cases.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/upsert_of_locked_table_starts_unread_query.py`.
