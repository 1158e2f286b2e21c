# An expiry deletes the log of a group that has started but not yet joined

Found by a model from reading the expiry, and reproduced in the simulator (loss of restorable times, rare fault).

Result: the managers run an expiry between the start of a group and its resize, as they do after a failover. If the group archives no part before the switch,
the times from the switch to the next base backup are refused.

Cause: `RemoveRetiredGroups()` takes each inactive group without a part for a canceled one. Its count of active groups can also precede a resize that starts during the expiry.

Fix: it removes a group without a part only if its log shows a resize that precedes the oldest base backup, or if that log is incomplete.

Cost: the log of a canceled group without a part stays for the retention, as that of one with a part does. The few log objects of a group that stops without a part or a resize are never deleted.

Test: `BaseBackupTest.AnExpiryKeepsTheLogOfAGroupThatHasNotJoinedYet`. `BaseBackupTest.TheLogOfACanceledGroupWithoutAPartExpires` shows that such a log is still deleted.
