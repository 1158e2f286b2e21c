"""Copying a table to a new schema and swapping the schemas' names loses the debit of a concurrent transfer, whose credit stays.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D5, P2
Expected: the swap or the transfer gets 40001, as with a swap of the tables' names; the total is 200.
Got: both commit, and the total is 230.
Cause: src/sql/ddl/objects.cc:146-153 stores only the schema, so its tables are neither locked nor redefined, and
src/coordinator/transaction/commit_request.cc:27 does not list the copied table in consumed_table_ids.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        writer.execute("CREATE SCHEMA live; CREATE SCHEMA staging")
        for table in ("live.checking", "savings"):
            writer.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, balance int); INSERT INTO {table} VALUES (1, 100)")
        execute_each(migration, "BEGIN", "CREATE TABLE staging.checking AS SELECT * FROM live.checking")
        writer.execute("UPDATE live.checking SET balance = balance - 30; UPDATE savings SET balance = balance + 30")
        swap = (["ALTER TABLE live.checking RENAME TO retired", "ALTER TABLE staging.checking SET SCHEMA live"] if is_control
                else ["ALTER SCHEMA live RENAME TO retired", "ALTER SCHEMA staging RENAME TO live"])
        print("SQLSTATE of the swap:", try_execute(migration, *swap, "COMMIT"))
        total = support.fetch_value(writer, "SELECT (SELECT sum(balance) FROM live.checking) + (SELECT sum(balance) FROM savings)")
        return [] if total == 200 else [f"total is {total}, expected 200"]


support.run_reproduction(reproduce)
