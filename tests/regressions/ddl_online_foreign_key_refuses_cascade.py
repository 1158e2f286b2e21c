"""While a foreign key with ON DELETE CASCADE is added online, deleting a referenced row fails with 23503.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D2, D11
Expected: the DELETE succeeds, as it does both before and after the statement, or it waits or gets 40001.
Got: 23503, which a client does not retry.
Cause: src/sql/ddl/ddl_editor.cc:82-83 turns the actions of a kBuilding key into NO ACTION, so
src/sql/planner/foreign_keys.cc:380 reports a violation. The same lines cover SET NULL, SET DEFAULT and ON UPDATE.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, run_canceled_build, start_statements


def reproduce(is_control):
    with open_sessions(1) as (cluster, writer):
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(0, 999);"
                       "CREATE TABLE entries (id int PRIMARY KEY, account_id int);"
                       "INSERT INTO entries SELECT n, n % 1000 FROM generate_series(1, 20000) n")
        statement = "ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE"
        if is_control:
            writer.execute(statement)
            statement = "ALTER TABLE entries ADD CHECK (id > 0)"
        with run_canceled_build(cluster, statement, "DELETE FROM entries WHERE id = 0"):
            deletion = start_statements(writer, "DELETE FROM accounts WHERE id = 1", delay_s=1)
        return ["the DELETE failed with 23503"] if deletion.result(30) == "23503" else []


support.run_reproduction(reproduce)
