"""FOR UPDATE SKIP LOCKED waits for a row of a replicated table that a foreign key check has locked.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G24
Expected: the statement returns the other row at once.
Got: it waits until the inserting transaction ends; here statement_timeout gives 57014.
Cause: src/sql/planner/modification_nodes.cc:411 skips only on the first replica and waits on the others, but a foreign
  key check locks only the replica beside the child row (foreign_keys.cc:270).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, run_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        payment_id = create_accounts(connection)[1][0]
        connection.execute(f"CREATE TABLE currencies (id int PRIMARY KEY) {'' if is_control else 'DISTRIBUTE BY REPLICATION'}")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, currency_id int REFERENCES currencies)")
        connection.execute("INSERT INTO currencies VALUES (1), (2); SET statement_timeout = '3s'")
        with open_transaction(cluster.urls[1], f"INSERT INTO payments VALUES ({payment_id}, 1)"):
            response = run_query_string(connection, "SELECT id FROM currencies FOR UPDATE SKIP LOCKED")
        return [] if response.row_sets == [[["2"]]] else [f"got {response.sqlstate or response.row_sets}, expected the row with id 2"]


support.run_reproduction(reproduce)
