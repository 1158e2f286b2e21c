# While one coordinator is down, the documented backup command fails every time, although the others serve SQL

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: promise (a needless failure)
- Trigger: ordinary fault
- Promise: O17
- Expected: docs/operations.md passes all URLs of `cluster url`, and says "If a coordinator that it uses is lost, it fails: run it again".
  The repeated backup uses the remaining coordinators, as `cluster verify` does.
- Got: each run exits with 1, "cannot connect". A scheduled backup needs all 8 coordinators.
- Cause: ConnectJobs() (src/backup/client.cc) assigns URL index % count to each job, and returns the first error of a connection.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `backup` and `restore` print and skip a URL whose coordinator is unreachable or refuses sessions, unless it is the last one.
Other errors, such as a wrong password, still fail.

Test: `tests/regressions/backup/stopped_coordinator_fails_every_backup.py`.
