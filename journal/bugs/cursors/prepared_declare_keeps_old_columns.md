# After ALTER TABLE, a prepared DECLARE returns values under other columns' names or with wrong digits, or crashes the coordinator

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: wrong, crash
- Trigger: plain use
- Promise: C6, C7, Q1
- Expected: the cursor has the table's current columns and values, as in PostgreSQL 15. (45c4b11 gave 0A000.)
- Got: if DECLARE is not its transaction's first query, FETCH describes and encodes the new rows with the old names and types. `fee` shows the
balance; a binary cursor returns a bigint of 5000000000 as 705032704; after ADD COLUMN, WriteDataRow() reads beyond `types`.
A change of search_path to a schema whose table has another column order has the same effect. psycopg and JDBC prepare a statement by
themselves after five executions, and asyncpg at the first.
- Cause: Run(DeclareCursor) (src/coordinator/session/statement/utility_statements.cc:205) copies plan->result before StartQuery() calls
RefreshPlan(), and HasSameResult() (query/query_execution.cc:49) accepts every change for a cursor. Only a transaction's first query is
refreshed earlier, in MustWaitBeforeFirstQuery().
- Repeats: 3 of 3 runs; control, which does not prepare DECLARE, 0 of 1.

Fix: DECLARE takes the cursor's description from the plan that it has started, after StartQuery(). It costs nothing.

Test: `tests/regressions/cursors/prepared_declare_keeps_old_columns.py`.
