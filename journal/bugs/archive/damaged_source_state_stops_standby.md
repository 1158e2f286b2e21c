# A damaged `source-state` object stops a restarted standby for good

Suspected at 78f3819f by a model-run tester of the operator's tools, and then reproduced by a model (promise, rare fault).

Result: after a bit flip in that object and a restart, the standby applied no more commits.

Cause: `StepReader::Open()` fell back to a base backup only for a missing object, and only to the one of the restore, which expires.

Fix: it treats damage as a loss, and starts from the first retained base backup that precedes its progress. The reader then replaces the object, so `archive check` need not read it.
The cost is one replay of the managers' log from that backup.

The same code had a second bug, found by reading: a commit that waited for a predecessor in the base backup's state, and was decided after the standby's first step, was omitted without an error.
The reader now starts with that state's deferred commits.

Test: `tests/regressions/archive/damaged_source_state_stops_standby.py`, and `StandbyTest.ReadsACommitThatItsBaseBackupHasDeferred`.
