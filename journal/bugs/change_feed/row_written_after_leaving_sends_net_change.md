# A row that one transaction writes both before and after its table leaves a stream is sent with the later change

Found by a model-run tester of b5eeca6c, in a comparison with PostgreSQL 15. Before that commit, both changes were omitted, which was wrong too.

Symptom: `UPDATE`, `DETACH PARTITION` and `DELETE` of one row send a deletion from the former parent. PostgreSQL sends the update.

Cause: a data node logs one net change for each key, which has the `RowChange::catalog_index` of its first write.

Fix: one rule replaces the ordering by departure and its exception for deletions: no net change and no reordering crosses a statement that ends a route. It applies to the ended table, the other partitions of its parent,
and the published tables that the transaction has altered. A data node logs the replaced write beside the later one, a spill with a lower index counts as a committed row, and the decoder sends the parts in their order.

Rejected: splitting every table. A loop that truncates an outbox and fills an unrelated table would then make each stream read the commit once for each iteration.

Cost: such a row is logged and sent once for each part, also in the streams that keep its table. The decoder reads the commit again for each part that has a write for its stream.

Test: `tests/regressions/change_feed/row_written_after_leaving_sends_net_change.py`, and beside it `spilled_row_written_after_leaving.py` and `random_ddl_matches_postgresql.py`.
