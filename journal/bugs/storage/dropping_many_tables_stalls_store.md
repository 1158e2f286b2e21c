# After a DROP of 2,000 empty tables, the primary's write-back stalls, so a bulk INSERT waits and the primary hands over, which aborts the open transactions

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L14, P5
- Expected: the DROP causes no election, and an INSERT of 10,000 rows afterwards takes milliseconds.
- Got: with 3 million cached rows, "hands over term 2: requests wait for its stalled store", and an unrelated transaction gets 40001.
- Cause: src/storage/page_table.cc:289-296 compares every cached record with every deleted range, on the write-back thread. That makes no file operation,
so src/datanode/primary.cc:138 takes it for a hung store.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the deleted ranges are sorted once (`KeyRangeSet`), and each cached record takes one binary search. `KeyRangeSetTest` covers unordered, nested and empty ranges.

Test: `tests/regressions/storage/dropping_many_tables_stalls_store.py`.
