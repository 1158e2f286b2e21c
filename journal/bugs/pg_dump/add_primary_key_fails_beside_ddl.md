# ADD PRIMARY KEY on an unused table fails with 40001 beside DDL on other tables

Found because `parallel_pg_restore_fails` failed in 3 of 4 runs beside 26 busy processes on 4 cores.

- Severity: promise
- Trigger: plain use. Another session runs DDL on another table for 25 s, as the other jobs of pg_restore --jobs do.
- Promise: C3
- Expected: the statement succeeds, at the latest when the other DDL has ended.
- Got: "could not serialize access due to a concurrent schema change" after 20 s.
- Cause: any other DDL aborts the rewrite of the table. RunOnline() left further attempts to the session, which retries for only 20 s.

Fix: the rewrite gets the 400 attempts of every other step of an online build. It still cannot commit while other DDL keeps committing, and repeats its row work meanwhile.
Building an index instead would end sooner, but the table's storage order would then depend on unrelated DDL.

Test: `tests/regressions/pg_dump/add_primary_key_fails_beside_ddl.py`.
