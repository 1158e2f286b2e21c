# WITH queries that change the same row can give another result than in PostgreSQL

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the results of PostgreSQL 15, whose manual leaves the order of such queries unspecified.
- Got: a DELETE that only an untaken branch reads runs first, and FOR UPDATE returns a row that an earlier query has updated.
- Cause: OrderModifications() in src/sql/planner/modification_order.cc orders the queries statically, and LockKeyOperator
in src/sql/executor/write_operators.cc omits only the rows that the command has deleted.
- Repeats: 1 of 1 runs; control 0 of 1.

Fix: a modifying query whose read the statement can skip, and whose table another part writes or locks, runs at its first read or
else after the statement. So do the queries that follow it. The others keep their static order, which costs nothing. Reads inside
a statement with ON UPDATE CASCADE stay static, since a query must not divide the events of a key update. A locking clause that
follows an update omits the updated rows. `tests/sql/cases/with_query_order.sql` compares many combinations with PostgreSQL.
Not covered: PostgreSQL runs a query only as far as it is read, and interleaves its rows with its reader's. Of 3,780 random statements whose parts change
the same rows, 391 still differ from PostgreSQL. This fix made 131 agree and 19 differ.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_order_differs_at_run_time.py`.
