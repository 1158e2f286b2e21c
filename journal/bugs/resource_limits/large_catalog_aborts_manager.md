# Once all definitions together exceed 256 MiB, the start of a coordinator aborts the manager primary

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: ordinary fault
- Promise: P5, L4, L14
- Expected: The DDL that exceeds a limit is refused, or the restarted coordinator serves SQL.
- Got: Every COMMENT commits. At the coordinator's restart the manager aborts on `message.size() <= kMaxLinkMessageSize`.
- Cause: src/manager/replies.cc:18 sends the whole catalog to a new session in one message (catalog_state.cc:35-41), and
  src/rpc/stream_link.cc:59 asserts its size. Only the change of one transaction is limited (16 MiB), not the total.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `DdlEditor::Apply()` fails with 54000 if a statement grows the catalog beyond 128 MiB. A larger catalog of an earlier release can still shrink.
One above 256 MiB still cannot be sent. The script now also requires that the first 120 MB commit, and that the restarted coordinator runs DDL.

Test: `tests/regressions/resource_limits/large_catalog_aborts_manager.py`.
