# After the ROLLBACK of a small bulk INSERT, every other bulk INSERT on the group waits until 20,000 existing rows, of any size, have been read from the disk

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: P5, L14
- Expected: an INSERT of 10,000 integers into another table takes milliseconds, as in the control, which has the same disk (5 MB/s of reads).
- Got: with 200 MB in the table of the rolled back INSERT, it takes 19 s.
- Cause: a sweep covers everything between the lowest and the highest spilled key (src/storage/bulk_load_table.cc:41-43), and a slice is limited in keys only
(src/storage/row_store.cc:13,136). It runs within the write-back jobs (src/datanode/group_state.cc:243-246,286), for which spills wait, and all
prepares once 256 MiB have queued. The history sweep has the same limit.
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: a slice of either sweep also ends after 1 MiB of keys and values.

Test: `tests/regressions/storage/sweep_slice_blocks_bulk_inserts.py`.
