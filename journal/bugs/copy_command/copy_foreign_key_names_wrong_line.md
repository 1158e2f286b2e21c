# A foreign key violation in COPY FROM names a valid line if earlier keys repeat or are NULL

Found by a model-run comparison of COPY with PostgreSQL 15.

- Severity: wrong error context
- Trigger: plain use
- Promise: C12
- Expected: line 30, which has the missing key.
- Got: line 4 after 3 repeated keys, and line 21 after 9 NULL keys.
- Cause: AwaitPendingWrites() in src/sql/executor/remote_call.cc takes the index of the failed row in any operator's input for an index in the file.
The input of ForeignKeyPlanner::BuildKeyLock() is the distinct keys without NULLs.

Fix: none yet.

Test: `tests/regressions/copy_command/copy_foreign_key_names_wrong_line.py`.
