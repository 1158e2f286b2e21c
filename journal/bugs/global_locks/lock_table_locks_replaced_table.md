# After a table was replaced under its name, two transactions hold LOCK TABLE on that name at once, and overdraw an account

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G25, G26, G28
- Expected: the second LOCK TABLE waits, as in PostgreSQL, or gets 40001; the balance is 0.
- Got: both are granted, both withdrawals commit, and the balance is -100.
- Cause: after the first query, src/coordinator/session/statement/lock_statements.cc:138-153 resolves the name in the snapshot's
catalog and locks the dropped table's ID. Nothing compares a locked table with the current catalog.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: after its grant, LOCK TABLE resolves its names in the newest catalog too, and fails with 40001 if they denote other relations. ACCESS
SHARE is exempt, since a query keeps the rows of its snapshot.

Test: `tests/regressions/global_locks/lock_table_locks_replaced_table.py`.
