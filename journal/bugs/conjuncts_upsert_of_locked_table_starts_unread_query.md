# An upsert without a conflict starts the WITH query of its DO UPDATE, if the statement also locks the upsert's table

Found by the model-run tests of the area `conjuncts`. Line numbers are those of the tested commit.

- Severity: wrong, in an order that PostgreSQL documents as unpredictable
- Trigger: plain use
- Promise: Q1
- Expected: the unread UPDATE precedes the unread DELETE, as in PostgreSQL 15.
- Got: the DELETE runs first.
- Cause: VisitInsert() (src/sql/planner/modification_order.cc) counts DO UPDATE as certain if another node uses the table, because
  a query that runs on demand could change the conflicting row between its lock and its write.

Fix: none yet.

Test: `tests/regressions/conjuncts_upsert_of_locked_table_starts_unread_query.py`.
