# If the archive is unreachable throughout add-group, no time from the switch to the next base backup can be restored

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (promise, rare fault). It is what remains of "no point between a switch and the next base backup can be restored":
a restore now follows the switch, unless an added group had archived no checkpoint by then. The restore fails with a clear error. Times before the switch, and after the next base backup, are restored.

Fix: an added group without a part from before the switch is restored from an empty store (`LogCut::starts_empty`). It archives its log from the first entry, and keeps that log while the oldest base backup needs it.
The planner requires the record of this resize in that log, which excludes another group with the same number.

Rejected: delaying the switch until each added group has archived its checkpoint, because an outage of the archive would then block `add-group`.

Cost: the field needs cluster version 5, so the bug remains below that version. Such a restore replays the whole copy of the rows.

Two related limits remain as documented: the steps in which targets await their sources' last commits are not restored, and a [standby](../../standby-region.md) stops at a switch.

Test: `tests/regressions/archive/group_added_during_outage_is_unrestorable.py`, and `BaseBackupTest.RestoresAGroupThatWasAddedDuringAnOutageFromItsLog`.
