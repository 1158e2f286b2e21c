# Putting back the managers' newest directories, as their error advises, makes those directories permanently unusable

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: data loss (the cluster never starts again, and there is no override)
- Trigger: operator action. The managers start on old copies, and a coordinator answers more `SELECT 1` than the copies lack steps. The
    managers exit with "has lost committed entries" once the data nodes start. The operator puts back the newest directories.
- Promise: P1, and the remedy in docs/operations.md, Failures.
- Expected: The cluster serves all rows: the newest directories have every commit, and no write ran on the old copies.
- Got: The managers exit with "has lost committed entries: coordinator-0 has seen a later state", also after a restart of all nodes.
- Cause: The running coordinator's known_version stems from the old copies. ManagerPrimary::Handle(SubmitBatch) takes it as proof of a
    loss, and commits RecordStateLoss to the intact log, where it is never cleared. The documents ask for no restart of other nodes.
- Repeats: 3 of 3. With --control, the coordinator restarts together with the managers.

Fix: a version proves a loss only together with a [history ID](../manager/coordinator_keeps_history_of_old_managers.md) that the manager's log has. With an unknown ID either side may have the old copy,
so only the coordinator exits. Old copies that predate the last manager election are therefore stopped only by a data group that has logged a later commit.
A group's cleanup horizon no longer counts either (`LostStateTest.CleanupHorizonOfAnotherHistoryDoesNotStopTheManagers`). If old copies have advanced it, that group answers with 40001 until the managers' version has passed it.

Test: `tests/regressions/manager/coordinator_marks_newest_managers_as_lost.py`.
