"""Row locks on a parent row do not conflict with uses of a secondary unique key that a foreign key references.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G24, Q1
Expected: as in PostgreSQL, FOR UPDATE blocks the insert of a child row, and FOR KEY SHARE blocks a change of the key.
Got: both statements commit while the lock is held.
Cause: src/sql/planner/foreign_keys.cc:254 locks only the index entry, which a row lock does not touch, and
  src/sql/executor/write_operators.cc:223 takes kNoKeyUpdate on the row unless the primary key changes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import open_transaction, run_query_string


def reproduce(is_control):
    violations = []
    key_column = "id" if is_control else "number"
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, number int UNIQUE)")
        connection.execute(f"CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts ({key_column}))")
        connection.execute("INSERT INTO accounts VALUES (1, 1), (2, 2)")
        connection.execute("SET lock_timeout = '500ms'")
        for lock_clause, statement in [("id = 1 FOR UPDATE", "INSERT INTO cards VALUES (1, 1)"),
                                       ("id = 2 FOR KEY SHARE", f"UPDATE accounts SET {key_column} = 3 WHERE id = 2")]:
            holder = open_transaction(cluster.urls[1], f"SELECT * FROM accounts WHERE {lock_clause}")
            if run_query_string(connection, statement).sqlstate is None:
                violations.append(f"{statement} committed while another transaction held {lock_clause}")
            holder.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
