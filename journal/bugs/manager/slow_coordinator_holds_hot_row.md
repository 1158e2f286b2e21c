# A coordinator that runs only briefly between pauses keeps its session and a hot row's lock, so the other coordinator cannot write that row

Found by a model-run study of failures on 85d957d2.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5
- Expected: the other coordinator's writes resume within 10 s, as after one continuous pause (the control), and the slow coordinator fails /ready.
- Got: no commit for as long as the fault lasts, and /ready answers 200.
- Cause: a session expired only after 2 s of silence. Each transaction of the slow coordinator holds the row for several pauses, and its others are next in the queue.

Fix: a coordinator reports its stalls, and is disconnected and expired when it is slow and blocks another ([decision](../../partial-failures.md)).

Test: `tests/regressions/manager/slow_coordinator_holds_hot_row.py`.
