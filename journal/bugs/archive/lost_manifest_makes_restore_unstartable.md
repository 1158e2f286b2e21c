# After the loss of one group's manifest, check reports an intact archive, but a restore creates a cluster that cannot start

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a group that lacks its part of a complete base backup reports that, and requests the next one. The managers log each part's required index before their checkpoint. A part that 3f5e11b6 has replaced is
recognized by a later time than the managers' and an index that the step has not reached: a restore to such a step fails, and the check reports it.

Test: `tests/regressions/archive/lost_manifest_makes_restore_unstartable.py`. `BaseBackupTest.APartThatWasWrittenAfterTheManagersIsRefused` has the replaced part.
