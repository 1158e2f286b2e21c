# Below cluster version 5, `cluster down` accepts a switch that a restore refuses

Found by a model-run tester, by reading `StopArchivedCluster()`. The test's docstring has the promise and the symptom.

Result: the command exits with 0, but `--latest` fails, and no target has the commits after the switch. It needs an added group without a part at the switch,
and no complete base backup from then until `drain_timeout_ms` after the command.

Cause: the command activates the highest cluster version to read any object. `OpenEmptyGroup()` takes the active version for that of the archive.

Fix: the command activates only the versions of the objects that it reads, as a restore does.

Test: `tests/regressions/archive/down_accepts_unrestorable_switch.py`.
