"""A whole transaction that reads a partition which is written through its parent, or the reverse, sees half of a commit.

Severity: loss
Trigger: plain use
Promise: P2, G9
Expected: after the wait for the account's lock, the entries add up to 0, as they do if both transactions name the same table.
Got: a query string returns the holder's debit of the account without its entry. One autocommit UPDATE with a subquery
  overwrites the committed balance of 0 with the outdated sum 100, and commits.
Cause: a read of a table without a commit in the last 250 ms counts as stable (src/coordinator/transaction/snapshot_validity.cc:132),
  so the snapshot may move past the lock's holder if that table's ID has no later use (snapshot_validity.cc:148,
  src/manager/catalog_state.cc:78). Reads and writes record only the ID of the table that they name
  (src/sql/planner/fragment_builder.cc:33, plan_builder.h:42), so a parent and its partition never conflict.
  The validation of DDL has the same mistake: archived_partition_loses_committed_row.py.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import open_transaction, start_query_string


def run_behind_withdrawal(cluster, connection, written_table, text):
    """Returns the response to text, which waits for a transaction that withdraws the whole balance of 100."""
    connection.execute("""
        DROP TABLE IF EXISTS accounts, entries;
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        CREATE TABLE entries (account int, month int, id int, amount int, PRIMARY KEY (account, month, id)) PARTITION BY RANGE (month);
        CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
        INSERT INTO accounts VALUES (1, 100);
        INSERT INTO entries VALUES (1, 1, 1, 100)""")
    time.sleep(0.6)
    with open_transaction(cluster.urls[1], "UPDATE accounts SET balance = balance - 100 WHERE id = 1; "
                                           f"INSERT INTO {written_table} VALUES (1, 1, 2, -100)") as holder:
        future = start_query_string(connection, text)
        holder.execute("COMMIT")
    return future.result(40)


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        for written_table, other_table in (("entries", "entries_1"), ("entries_1", "entries")):
            read_table = written_table if is_control else other_table
            case = f"write to {written_table}, read of {read_table}"
            sum_query = f"SELECT sum(amount) FROM {read_table} WHERE account = 1"
            response = run_behind_withdrawal(cluster, connection, written_table,
                                             f"BEGIN; {sum_query}; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE; COMMIT")
            if response.sqlstate or response.row_sets != [[["0"]], [["0"]]]:
                violations.append(f"{case}: the sum and the balance are {response.row_sets} (SQLSTATE {response.sqlstate}), expected 0 and 0")
            response = run_behind_withdrawal(cluster, connection, written_table, f"UPDATE accounts SET balance = ({sum_query}) WHERE id = 1")
            balance = support.fetch_value(connection, "SELECT balance FROM accounts")
            if response.sqlstate or balance != 0:
                violations.append(f"{case}: the UPDATE (SQLSTATE {response.sqlstate}) stored the balance {balance}, expected 0")
    return violations


support.run_reproduction(reproduce)
