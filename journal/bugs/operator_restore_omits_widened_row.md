# A backup exits with 0, but its restore omits a row that ADD COLUMN has taken beyond 32 MiB

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: O17, O19
- Expected: the restore loads both rows.
- Got: it loads the other row, names the file and line of this one, and exits with 1.
- Cause: ADD COLUMN with a constant default reads no row, so it does not apply kMaxRowSize
(src/datanode/request_access.h), which the COPY of a restore does.

Fix: none yet.

Test: `tests/regressions/operator_restore_omits_widened_row.py`.
