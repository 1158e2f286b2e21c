"""An ALTER TABLE that reports an error has deleted rows through the ON DELETE CASCADE of a foreign key that it never added.

Open: see the known issues in README.md.
Severity: loss
Trigger: operator action
Promise: D8, D3
Expected: after the failed statement, `entries` has all of its 20000 rows.
Got: 10000 rows, and no foreign key.
Cause: src/sql/ddl/ddl_editor.h:150 publishes a NOT VALID key of an online build as kNotValid, and src/sql/ddl/ddl_editor.cc:82
disables referential actions only for kBuilding. The key cascades while the statement's other constraint is validated.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, run_canceled_build, start_statements


def reproduce(is_control):
    with open_sessions(1) as (cluster, writer):
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (0), (1);"
                       "CREATE TABLE entries (id int PRIMARY KEY, account_id int);"
                       "INSERT INTO entries SELECT n, n % 2 FROM generate_series(1, 20000) n")
        statement = ("ALTER TABLE entries ADD CHECK (id > 0), ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE"
                     + ("" if is_control else " NOT VALID"))
        with run_canceled_build(cluster, statement, "DELETE FROM entries WHERE id = 0") as build:
            deletion = start_statements(writer, "DELETE FROM accounts WHERE id = 1", delay_s=1)
        deletion.result(30)
        row_count = support.fetch_value(writer, "SELECT count(*) FROM entries")
        if build.result() and row_count != 20000:
            return [f"ALTER TABLE failed with {build.result()}, and entries has {row_count} rows, expected 20000"]
        return []


support.run_reproduction(reproduce)
