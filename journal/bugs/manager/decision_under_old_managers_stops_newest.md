# A commit decision that a data group logs under old copies of the managers stops the newest directories permanently

Suspected by a model's reading of the code, and then reproduced.

- Severity: loss (the cluster never starts again)
- Trigger: operator action
- Promise: P1, and the remedy in docs/operations.md, Failures
- Expected: the cluster serves both updated rows: the newest directories have every commit, and no write ran on the old copies.
- Got: the managers exit with "has lost committed entries" at each start.
- Cause: a decision that a group fetches with a heartbeat has the version of that reply, which the group then presented as proof of a later state.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the version of a decision is no evidence any more. The [version of the last writing commit](../manager/old_managers_serve_while_written_group_is_down.md) replaces it, and old copies
advance that only by a write. After such a write, [the stop is right](../../lost-manager-state.md).

Test: `tests/regressions/manager/decision_under_old_managers_stops_newest.py`.
