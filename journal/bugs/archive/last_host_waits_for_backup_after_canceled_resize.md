# After a canceled resize, `cluster down` still waits on the last host

Found by a model-run tester of [the fix for one machine](down_waits_for_backup_after_canceled_resize.md). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/last_host_waits_for_backup_after_canceled_resize.py`.
