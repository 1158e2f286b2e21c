# A backup exits with 0, but its restore omits a row that ADD COLUMN has taken beyond 32 MiB

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: O17, O19
- Expected: the restore loads both rows.
- Got: it loads the other row, names the file and line of this one, and exits with 1.
- Cause: ADD COLUMN with a constant default reads no row, so it does not apply kMaxRowSize
(src/datanode/request_access.h), which the COPY of a restore does.

Fix: a restore uses `COPY` with `BACKUP`, which accepts rows of 60 MiB: 32 MiB and the 16 MiB of a definition fit, and so does the row into one log entry.
A backup names a row beyond that. A scan in each `ADD COLUMN` was rejected: even a NULL column adds a byte, and existing rows would remain.

Test: `tests/regressions/backup/restore_omits_widened_row.py`.
