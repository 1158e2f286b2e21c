# Before `raise-version`, one damaged entry at a different index of each member's log stops the archive

Found at 4f6b0ab3 by a model-run tester of the archive and the log's repair (promise, rare fault). It is a regression: 3f5e11b6 left a gap, and continued after it.

Result: after an outage of the archive, no member uploaded the backlog, although each entry had two intact copies.

Cause: a read of the log failed as a whole at a damaged extent, so no member uploaded the entries before its own damage. At cluster version 4 a repair neither fetches nor discards an entry that the archive holds.

Fix: `PrepareLogRead()` returns the entries before the damaged extent, so the members upload in turn. It has no cost.
[The same entry lost on all three](lost_entry_stalls_archive_before_raise.md) has its own fix.

Test: `tests/regressions/archive/damaged_logs_stall_archive_before_raise.py`.
