# After add-group and remove-group, `cluster down` exits with 0 although no base backup follows them, and `--latest` fails

Found by a model-run tester of the fixes for routines and the archive. It showed in a restore after each of several ways to stop. 78f3819f has it too; 3f5e11b6 was not run.

Cause: `HasCurrentBaseBackup()` compares only the group count, which is again that of the last base backup, so `PlanRestore()` is omitted.

Fix: a group outside the last base backup also causes the full check, unless it has only parts of earlier base backups.

Test: `tests/regressions/archive/down_after_two_resizes_hides_missing_backup.py`.
