# A contended UPDATE ... RETURNING of a row over 512 KiB aborts the coordinator process

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: G16, L14
- Expected: the statement succeeds or fails with 40001, and other sessions continue.
- Got: the coordinator aborts on CHECK(has_checkpoint_), and all its sessions end.
- Cause: src/coordinator/session/query/wide_rows.h:28 flushes, which removes the checkpoint, without MakeInteractive().
  The snapshot's confirmation then fails, and protocol/session.cc:236 rewinds to the missing checkpoint.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `WriteWideRow()` calls `PreventRetry()` before it flushes, as a Flush message now does too.

Test: `tests/regressions/transactions/contended_wide_row_crashes_coordinator.py`.
