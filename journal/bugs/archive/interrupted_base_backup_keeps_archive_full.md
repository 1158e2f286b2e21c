# The chunks of a base backup whose primary has restarted can keep the archive full forever

Found at 78f3819f by a model-run tester of the operator's tools (promise, ordinary fault). 3f5e11b6 has it too.

Result: a primary was killed after 24 MiB of a base backup of 64 MiB, on a volume with 80 MiB free. Every later attempt filled the volume and failed. Without a new base backup nothing expires.

Cause: [the earlier fix](failed_base_backup_keeps_archive_full.md) removes only `failed_attempt_`, which is in memory. The chunks of another process are removed only after a successful attempt.

Fix: none yet.

Test: `tests/regressions/archive/interrupted_base_backup_keeps_archive_full.py`.
