# After the managers' newest directories are put back, a running coordinator keeps an old catalog, and violates a unique index

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: wrong answer (stored rows violate a constraint)
- Trigger: operator action. The managers start on old copies, a coordinator answers some `SELECT 1`, and the managers exit with "has lost
    committed entries" once the data nodes start. The operator puts back the newest directories, as docs/operations.md says.
- Promise: D10, G1, P1.
- Expected: The cluster is as before the mistake, because no write ran on the old copies.
- Got: The coordinator lacks an acknowledged CREATE UNIQUE INDEX, and commits a duplicate. If the managers still retain the deltas, it
    aborts instead with "snapshot delta N is malformed or missing".
- Cause: Nothing identifies the history that a version belongs to. The coordinator keeps its SnapshotCache from the old copies, and the
    real managers send only the catalog changes and routes after its known_version. The documents ask for no restart of other nodes.
- Repeats: 3 of 3. With --control, the coordinator restarts together with the managers.

Fix: each manager primary logs a random history ID before its first reply, and the state keeps the last 1,024 of them with their versions. Other nodes present the last ID and version that they have
received. If the manager lacks them, and then commits an entry to prove that it is not deposed, a coordinator exits with XX001, and a data primary starts a new term, which discards its snapshots.
Terms and versions could not serve as the identity, because old copies repeat them. The cost is one log entry per manager election, and one message per proxy link.
`LostStateTest.NewestManagerDisksServeAfterAllNodesHaveRunWithOldOnes` covers running data primaries.

Test: `tests/regressions/manager/coordinator_keeps_history_of_old_managers.py`.
