# A statement that reads rows FOR UPDATE, archives them, and deletes them in a WITH query deletes them without archiving them

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q6, G24
- Expected: INSERT 0 2, and all 3 rows are in jobs or in archive.
- Got: INSERT 0 0 without an error; rows 1 and 2 are in neither table.
- Cause: src/sql/planner/plan_builder.cc:56,331 runs every modifying WITH query before the statement, as docs/query-execution.md
  says; PostgreSQL runs an unreferenced one last. src/sql/executor/write_operators.cc:165 then drops the rows that the same
  command has deleted. The order also decides which of two writes of one row wins.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a modifying WITH query runs before the statement only if that reads it. The others follow it in reverse order, as in PostgreSQL. This
changes which of two writes of one row wins, and an unread DELETE no longer frees a key for the statement's INSERT. A WITH query that is
read still runs to its end first, where PostgreSQL interleaves it with its reader. `tests/sql/cases/write_order.sql` compares the orders
with PostgreSQL.

Test: `tests/regressions/with_queries/with_delete_hides_rows_from_for_update.py`.
