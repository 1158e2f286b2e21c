# Writers that are older than the archived log stop a standby, whichever of their rows they keep

A model-written variant of [this bug](writer_before_archived_log_stops_standby.md), which has the cause and the fix. It adds rollbacks to savepoints before the base backup, before the standby's creation and
after that, and a writer that spills nothing.

Test: `tests/regressions/archive/old_writer_with_savepoints_stops_standby.py`.
