# The chunks of a base backup whose primary has restarted can keep the archive full forever

Found at 78f3819f by a model-run tester of the operator's tools (promise, ordinary fault). 3f5e11b6 has it too.

Result: a primary was killed after 24 MiB of a base backup of 64 MiB, on a volume with 80 MiB free. Every later attempt filled the volume and failed. Without a new base backup nothing expires.

Cause: [the earlier fix](failed_base_backup_keeps_archive_full.md) removes only `failed_attempt_`, which is in memory. The chunks of another process are removed only after a successful attempt.

Fix: from cluster version 5 on, an attempt has a lease (invariant 14 of src/archive/README.md). After a failed upload, a member revokes the leases of the other unfinished attempts, and removes their chunks.

Rejected: a tombstone that competes with the manifest needs a write, which a full archive refuses. A note on the member's own disk is lost with that disk. A revocation before each attempt would discard
the work of a former primary that is about to finish.

Cost: three small objects per attempt, which are removed at its end. Chunks still remain until the next successful attempt at cluster version 4, or if their writer stops between its last two writes.

Test: `tests/regressions/archive/interrupted_base_backup_keeps_archive_full.py`, and `BaseBackupTest.AnAttemptIsEitherRemovedOrPublished`.
