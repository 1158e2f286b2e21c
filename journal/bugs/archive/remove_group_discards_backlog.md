# remove-group discards the group's unarchived log; the standby then stops silently, and pg_promote() succeeds without later commits

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a leaving group is ready only once the stored head covers its record of the last phase, and `cluster resize` names the archive meanwhile. That adds up to 2.5 s to `remove-group`, which
does not end while the archive is unreachable. A primary of 3f5e11b6 does not wait; readers then find the gap as in `promotion_ignores_gap_of_idle_group`.

Test: `tests/regressions/archive/remove_group_discards_backlog.py`.
