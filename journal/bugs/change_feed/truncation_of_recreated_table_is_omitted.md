# The TRUNCATE of a published table is omitted if its transaction has created it, so a subscriber keeps the rows of the table that had its name

Found by a model-run tester of the change feed, in a comparison with PostgreSQL 15. Release 3f5e11b6 has it too.

Symptom: `DROP TABLE`, `CREATE TABLE` with the same name, `ALTER PUBLICATION ... ADD TABLE`, `TRUNCATE` and `INSERT` in one transaction send only the insertion.
A consumer keeps the old rows, and gets a duplicate key. PostgreSQL sends the truncation first.

Cause: `RouteTracker` in `stream_routes.cc` sends a truncation only for a table whose ID is in the catalog before the commit, but a subscriber identifies a table by its name.

Fix: from cluster version 5 on, the truncation of a new table is sent. The first fix required that a relation had its name before the transaction, which was [incomplete](truncation_of_new_table_is_omitted.md).

Test: `tests/regressions/change_feed/truncation_of_recreated_table_is_omitted.py`.
