# After a COPY FROM in the extended protocol fails on a table lock, the client gets a second ReadyForQuery, and takes it for the end of its next query

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C1, C12
- Expected: As in PostgreSQL, the error replaces CopyInResponse, or the COPY ends with one ReadyForQuery. Each later query gets its own result.
- Got: CopyInResponse, 55P03 and two ReadyForQuery messages. Each later query then gets the result of the previous one.
- Cause: src/coordinator/session/copy/copy_statement.cc:184-189 sends CopyInResponse before the wait for table locks
    (src/sql/executor/execution.cc:66). If that fails, the Sync after Execute, which copy-in mode must ignore, is still unread, and is answered.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: COPY FROM waits for table locks before it sends CopyInResponse, and then at once consumes the Sync that has already arrived.

Test: `tests/regressions/copy_command/failed_extended_copy_shifts_results.py`.
