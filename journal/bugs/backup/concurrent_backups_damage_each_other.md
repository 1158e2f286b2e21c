# Two backups that start together into one directory can both pass its emptiness check; both exit with 0 and SHA256SUMS exists, but the backup is damaged

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: O18, O17
- Expected: one backup is refused before it writes, and a backup that exits with 0 matches its SHA256SUMS.
- Got: both exit with 0. In 5 of 10 attempts `sha256sum --check` fails; in the others one backup has silently replaced the other.
- Cause: src/backup/archive.cc:74 lists the directory but does not lock it or create a file exclusively. It stays empty until the first chunk is
complete, and both processes then write the same file names, each from its own snapshot.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a backup creates `manifest.json` with `O_EXCL` before any other file, so the second one is refused. The script now also fails
if one backup replaces the other.

Test: `tests/regressions/backup/concurrent_backups_damage_each_other.py`.
