# A primary that cannot write to the archive revokes every base backup of the standby that uploads instead

Found by a model-run tester of the fixes of resizes and the archive (promise, rare fault). It is a regression of d43d12d5: 78f3819f and 3f5e11b6 have no leases.

Result: the object store refused only the PUT requests of a group's primary. A standby took over the uploads, and wrote its whole part of a base backup, but then logged
"another member has revoked this attempt". `archive backup` had not ended after 100 s. With 78f3819f, or if all the primary's requests fail, it takes under 30 s.

Cause: `BaseBackupWriter::RemoveUnusedObjects()` calls `RemoveUnfinishedAttempts()` in each round in which its own log upload has failed, whatever the error. A primary always counts as uploading,
and a revocation needs no write. So each attempt that lasts longer than one poll interval is revoked. A head that another member still advances would show that the archive is not full.

Fix: a member removes other attempts only if the archive may be full (invariant 14 of src/archive/README.md). The store has reported 53100, or the member's own attempt has failed after it wrote
its lease, or its log uploads have failed for 12 poll intervals in which no other member changed the head. The second condition also covers an idle group, whose primary fails only in its own attempts.

Cost: a store that reports an exhausted quota with another code, as S3 does, keeps abandoned chunks for up to 30 s longer by default, and in an idle group until the next commit.
A primary that alone gets 53100 still revokes attempts.

Test: `tests/regressions/archive/failing_primary_revokes_base_backup.py`.
