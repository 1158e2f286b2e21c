"""After a 40001 from a lock and ROLLBACK TO SAVEPOINT, one query shows the credit of a transfer without its debit.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P2, D1, D9, C15
Expected: a total of 200, or 40001 until the transaction ends.
Got: a total of 230; NULL if the query comes 4 s later.
Cause: src/coordinator/session/state/transaction_block.cc:178-180 replaces the snapshot and only then refuses the newer catalog,
with an error that does not abort the attempt. Line 221 restores the savepoint's old catalog, so a rewritten table is read from its
dropped storage under the new snapshot. That snapshot does not retain the storage, so the table can also read as empty.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support
from ddl_support import execute_each, open_sessions, try_execute

TOTAL_QUERY = "SELECT (SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM savings)"


def reproduce(is_control):
    with open_sessions() as (_, reader, writer):
        for table in ("checking", "savings"):
            writer.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, balance int); INSERT INTO {table} VALUES (1, 100)")
        execute_each(reader, "BEGIN", "CREATE TABLE report (total numeric)", "SAVEPOINT before_lock")
        if not is_control:
            writer.execute("ALTER TABLE checking ALTER balance TYPE numeric")
        writer.execute("UPDATE checking SET balance = balance - 30; UPDATE savings SET balance = balance + 30")
        try:
            if try_execute(reader, "SELECT pg_advisory_xact_lock(1)"):
                reader.execute("ROLLBACK TO before_lock")
            total = support.fetch_value(reader, TOTAL_QUERY)
        except psycopg.errors.SerializationFailure:
            return []
        return [] if total == 200 else [f"total is {total}, expected 200"]


support.run_reproduction(reproduce)
