# A manager primary that finds a damaged table file while it creates a checkpoint keeps running, and a manager that lost its directory never recovers

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: O14, O15
- Expected: the primary exits with XX001, as a data primary does, or the empty member copies its state from the intact one.
- Got: after one flipped bit, the primary logs "cannot create a checkpoint: XX001" four times a second, and the member is still recovering after 30 s.
- Cause: src/manager/manager_store.cc:130-138 lacks the stop_node() of src/datanode/group_state.cc:326, and src/replication/seeding.cc:42 only logs the error.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `Seeding` stops the node if a checkpoint fails with 58030, 53100 or XX001, whatever its role. The script now also requires that the whole group recovers.

Test: `tests/regressions/manager/damaged_manager_store_prevents_reseeding.py`.
