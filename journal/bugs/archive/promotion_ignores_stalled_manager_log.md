# `pg_promote()` and `--latest` silently omit all commits since only the managers lost the archive

Found at 78f3819f by a model-run tester of the operator's tools (loss, ordinary fault). 3f5e11b6 has no such check for any group.

Result: the managers' hosts lost their mount of the archive, while the data group kept uploading. After 10 s and 10 commits, `archive list` and `archive check` exited with 0,
and `pg_promote()` succeeded without those commits. The same fault on the data group's hosts fails all three, as documented.

Cause: `CheckIsArchiveEnd()` runs only if a step of the managers lacks a group's entries. Nothing compares the end of the managers' log with the later objects of the data groups.

Fix: none yet.

Test: `tests/regressions/archive/promotion_ignores_stalled_manager_log.py`.
