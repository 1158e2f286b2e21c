# A query of 100 bytes that returns a nested row blocks an event loop for seconds while its result is formatted

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C10, L12
- Expected: The statement ends at statement_timeout or with 54000, and other sessions continue.
- Got: SELECT 1 in another session takes 3 s, and an unrelated COMMIT gets 40001 (session expired).
- Cause: src/coordinator/session/query/wide_rows.h:12 judges a row by its size in memory (500 kB), not by its text (512 MB), so
  statement_runner.cc:148 formats it on the loop, uncharged. Each level of nesting doubles the quotes.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `IsWideRow()` doubles the size of a value for each level of nesting. The formatting thread runs its job with checkpoints,
so it ends on a cancellation or with 53200.

Test: `tests/regressions/resource_limits/result_formatting_blocks_event_loop.py`.
