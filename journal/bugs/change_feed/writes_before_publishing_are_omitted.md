# A transaction's writes to a table are omitted if the table is unpublished at that statement, although it is published at the commit

Found at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The manual promised the publications at the commit.

Fix: in part. A write is logged for the feed if its transaction has created the table, or has seen it published. That covers the split of a default partition, and a new table that is loaded and then attached or published.
It costs two bytes of log for each row of a new table, which a stream also reads. `temporarily_unpublished_table_loses_changes.py` tests this.

Not sent: the writes to an existing, unpublished table that its transaction publishes afterwards. PostgreSQL omits them too, and a consumer must copy such a table anyway, for its older rows.
Sending them would mean logging every write of the database for the feed. A refusal would break migrations, and give the consumer no further row.

Attempt, undone: `MarkLoggedTables()` logged every write of a database that has a publication. The script passed, but the change is unsafe:

- `DELETE FROM users WHERE email = 'private'; ALTER PUBLICATION feed ADD TABLE users` sent the deleted key to the consumer. PostgreSQL 15 sends nothing that precedes the publication, so a script may rely on
  that to remove rows first. A subscriber would also differ from one of PostgreSQL.
- 100,000 insertions into a table that is never published took 1,125,964 positions instead of 0. Each stream reads them, and they count as the lag and the backlog of each slot.

Marking the writes when the table is published would avoid the second problem, but not the first, and the write buffer and the spills no longer have the old keys by then.
So no fix can both satisfy the script and give a subscriber PostgreSQL's rows.

Decision: a publication applies from its statement on, as in PostgreSQL, because sending earlier writes would leak rows that were deleted first. The manual said "under the
publications at its commit", and now says that. The script that expected the earlier writes was wrong, and is replaced.

Test: `tests/regressions/change_feed/publication_applies_from_its_statement.py`. A copy of the table at the statement plus the stream must equal the table, and each change must fit the copy. No row that was deleted first
may appear. A subscriber must equal one of PostgreSQL, before and after its own copy. The replaced script's case of a default partition remains, with the same expectation.
