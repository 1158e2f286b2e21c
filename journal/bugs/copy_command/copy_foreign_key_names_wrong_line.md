# A foreign key violation in COPY FROM names a valid line if earlier keys repeat or are NULL

Found by a model-run comparison of COPY with PostgreSQL 15.

- Severity: wrong error context
- Trigger: plain use
- Promise: C12
- Expected: line 30, which has the missing key.
- Got: line 4 after 3 repeated keys, and line 21 after 9 NULL keys.
- Cause: AwaitPendingWrites() in src/sql/executor/remote_call.cc takes the index of the failed row in any operator's input for an index in the file.
The input of ForeignKeyPlanner::BuildKeyLock() is the distinct keys without NULLs.

Fix: `RecordFailedRow()` follows the input of the failed operator to its leaf, and records a row only if that is the data of the `COPY`. Cost: as in PostgreSQL,
a violation of a foreign key names its key but no line, also where the line was right before.

Test: `tests/regressions/copy_command/copy_foreign_key_names_wrong_line.py`.
