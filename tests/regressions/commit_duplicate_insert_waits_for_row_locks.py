"""An INSERT of an existing key waits for every transaction that has only locked the row, also by a foreign key check.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: Q1, G13, G24
Expected: 23505 at once, as in PostgreSQL.
Got: it waits until the other transaction ends; here lock_timeout gives 55P03.
Cause: src/datanode/request_access.cc:256 takes the kUpdate lock before it looks for a row.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, run_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        create_accounts(connection)
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts); SET lock_timeout = '2s'")
        with open_transaction(cluster.urls[1], f"INSERT INTO entries VALUES (1, {2 if is_control else 1})"):
            sqlstate = run_query_string(connection, "INSERT INTO accounts VALUES (1, 0)").sqlstate
        return [] if sqlstate == "23505" else [f"the INSERT gave {sqlstate}, expected 23505"]


support.run_reproduction(reproduce)
