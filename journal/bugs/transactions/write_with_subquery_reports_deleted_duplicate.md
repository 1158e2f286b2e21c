# INSERT ... SELECT behind a row lock gets 23505 for a deleted entry of a secondary unique index

Found by a model-run search for other forms of [the same bug for primary keys](../transactions/insert_select_reports_deleted_duplicate.md), which has the cause and the fix.
The lock's previous holder has locked the entry with an upsert, and then deletes its row.

Test: `tests/regressions/transactions/write_with_subquery_reports_deleted_duplicate.py`. Its first case fails on 5a984fe. The other seven pass there too:
a table without a primary key, a global index, three upserts, a foreign key and `UPDATE ... FROM`.
