# An UPDATE of a whole table that joins a small table fails with 40001 after 20 s beside plain transfers

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G21
- Expected: the UPDATE finishes, as it does in two passes without the join.
- Got: 40001 after 20 s.
- Cause: src/coordinator/transaction/fragment_stream.cc:159 lets only locking requests continue after an outdated read. This
  plan scans in a separate read request, so each attempt ends soon after its first changed row and reserves only a part.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: every request of a locking statement continues after an outdated read, so the first pass reserves all rows.

Test: `tests/regressions/retries/whole_table_update_with_join_starves.py`.
