# A row that one transaction writes both before and after its table leaves a stream is sent with the later change

Found by a model-run tester of b5eeca6c, in a comparison with PostgreSQL 15. Before that commit, both changes were omitted, which was wrong too.

Symptom: `UPDATE`, `DETACH PARTITION` and `DELETE` of one row send a deletion from the former parent. PostgreSQL sends the update.

Cause: a data node logs one net change for each key, which has the `RowChange::catalog_index` of its first write.

Fix: none yet. The data node must log the earlier change separately when a write has a higher `catalog_index`, as it does for a transient row, also if the earlier one was spilled.

Test: `tests/regressions/change_feed/row_written_after_leaving_sends_net_change.py`.
