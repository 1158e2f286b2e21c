# After a large statement has timed out and its client has left, other sessions cannot read any row above 512 KiB

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C10, C9
- Expected: The canceled statement stops using the coordinator, and a row of 600 kB is returned at once.
- Got: The SELECT by primary key reaches its statement_timeout of 30 s, while the coordinator uses a full core.
- Cause: src/coordinator/session/host/background_thread.h:23-33 runs jobs on one thread and cannot cancel them. Planning of texts from
  256 KiB (query_execution.cc:29) and the formatting of wide rows (wide_rows.h:27) wait in that queue.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a background job ends at its next checkpoint once its task is destroyed, and wide rows have their own thread.
The parser has no checkpoint, so an abandoned parse still runs to its end.

Test: `tests/regressions/resource_limits/canceled_planning_blocks_wide_rows.py`.
