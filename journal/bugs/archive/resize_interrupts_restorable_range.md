# No point between a resize's switch and the next base backup can be restored

Found by a model from reading the code. The commits of that interval, which lasts as long as a base backup, did not survive the loss of the site, because a restore refused each step of another bucket map.

Fix: a restore skips the steps of the phase `kSwitched`, and continues with the groups of the new map. An added group starts from the part that it has written when it started. The skipped steps are still refused, and so is
the whole interval if an added group has no such part, as after a copy of a few seconds. A standby still stops at the switch.

Test: `BaseBackupTest.RestoresTheCommitsAfterAResizeWithoutALaterOne`, and `RandomArchiveTest.RestoresWholeTransactionsDuringResizes`.
