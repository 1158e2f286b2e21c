# After an upgrade from 0.1.0, one view that this release rejects makes every backup fail

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O24, O17, Q1
- Expected: the backup saves the rows and writes SHA256SUMS. Views that PostgreSQL accepts still work.
- Got: "a restore would fail at view", and no backup. Each view of VALID_VIEWS fails when it is read.
- Cause: CheckViews() (src/sql/dump/schema_dump.cc:122) fails the whole dump for one view. Views are
stored as text, and the binder has become stricter. f3ce196 has fixes (journal/old-views.md).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the three valid forms bind again, by the fixes of f3ce196. A view that PostgreSQL rejects too still fails when it is read; a
backup saves it, names it and exits with 1. `tests/cluster/test_released_definitions.py` covers it in CI, on archives of both
releases.

Test: `tests/regressions/upgrades/upgrade_with_rejected_view_fails_backups.py`.
