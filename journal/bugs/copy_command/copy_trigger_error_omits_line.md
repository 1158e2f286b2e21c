# An error of a BEFORE INSERT row trigger in COPY FROM names no line

Found by a model-run comparison of COPY with PostgreSQL 15.

- Severity: missing error context
- Trigger: plain use
- Promise: C12
- Expected: "COPY payments, line 3" in the context, as in PostgreSQL 15.
- Got: only the line of the function.
- Cause: RunCopyFrom() in src/coordinator/session/copy/copy_statement.cc adds a line only from failed_row_index, which only a data node's error sets.

Fix: a projection that calls a routine passes its failed row to `RecordFailedRow()`. The error of an earlier row's write, which a trigger can await, keeps its own line.
Cost: none.

Test: `tests/regressions/copy_command/copy_trigger_error_omits_line.py`.
