# If the archive is unreachable throughout add-group, no time from the switch to the next base backup can be restored

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (promise, rare fault). It is what remains of "no point between a switch and the next base backup can be restored":
a restore now follows the switch, unless an added group had archived no checkpoint by then. The restore fails with a clear error. Times before the switch, and after the next base backup, are restored.

Fix: none yet. Two designs were assessed.

- Delay the switch until each added group has archived its checkpoint. That is small, but an outage of the archive would then block `add-group`.
- Restore an added group from an empty store, since its log has all its rows. `RestorePlan` needs a mark for a group without a manifest, which is a new field. `member_restore` must replay
  from index 1, the expiry must keep that log while an earlier base backup exists, and the planner must find the group's incarnation without a manifest. This is the design to build.

Two related limits remain as documented: the steps in which targets await their sources' last commits are not restored, and a [standby](../../standby-region.md) stops at a switch.

Test: `tests/regressions/archive/group_added_during_outage_is_unrestorable.py`.
