# A primary with an unreadable table file that no query reads neither exits nor hands over, and a member that lost its directory never recovers, although the third member is intact

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: O14, O15
- Expected: the primary logs 58030 and exits (docs/operations.md, Failures), or the empty member copies its state from the intact one.
- Got: the primary logs "cannot create a checkpoint: 58030" four times a second, and the member is still recovering after 30 s. The group then cannot
fail over.
- Cause: src/datanode/group_state.cc:326 stops the node only for XX001, and src/replication/seeding.cc:42 only logs any other failure, so each heartbeat starts
another flush and verification. Only a primary serves checkpoints (seeding.cc:26).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `Seeding` stops the node if a checkpoint fails with 58030, 53100 or XX001. That is safe because [the last copy is
kept](../storage/transient_read_errors_destroy_group.md). The script now also requires that the whole group recovers.

Test: `tests/regressions/storage/unreadable_table_file_prevents_reseeding.py`.
