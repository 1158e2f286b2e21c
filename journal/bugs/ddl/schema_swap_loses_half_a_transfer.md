# Copying a table to a new schema and swapping the schemas' names loses the debit of a concurrent transfer, whose credit stays

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D5, P2
- Expected: the swap or the transfer gets 40001, as with a swap of the tables' names; the total is 200.
- Got: both commit, and the total is 230.
- Cause: src/sql/ddl/objects.cc:146-153 stores only the schema, so its tables are neither locked nor redefined, and
src/coordinator/transaction/commit_request.cc:27 does not list the copied table in consumed_table_ids.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: ALTER SCHEMA ... RENAME stores each of the schema's tables again, so they are locked, redefined and, if read, consumed. It now waits
for their writers.

Test: `tests/regressions/ddl/schema_swap_loses_half_a_transfer.py`.
