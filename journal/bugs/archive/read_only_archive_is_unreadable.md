# If the archive's volume has become read-only, no command and no standby can read it, so pg_promote() fails

Found at d0d242a9 by a model-run tester of the operator's tools (promise, ordinary fault).

Expected: `archive list`, `archive check` and pg_promote() succeed, and the standby has the source's last commit.

Result: each read fails with "Read-only file system". Only snapshard_force_promotion() succeeds, without commits that the archive has.

Cause: DirectoryStore::Read() calls ReadWholeFile(), and SystemFileSystem::OpenFile() opens every file with O_RDWR.

Fix: the directory store opens its objects with O_RDONLY.

Test: `tests/regressions/archive/read_only_archive_is_unreadable.py`.
