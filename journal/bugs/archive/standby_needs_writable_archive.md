# A standby that cannot write to the archive never catches up

Found by a model from reading the code. Each failed write of `source-state` discarded the reader, which then started at the last stored state again.

Fix: the failure is only logged, because that object only shortens the start of a reader.

Test: `StandbyTest.FollowsWhileItCannotWriteToTheArchive`.
