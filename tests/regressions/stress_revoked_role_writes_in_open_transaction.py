"""A role whose membership was revoked starts and commits new writes in a transaction that it opened before the REVOKE.

Open: see the known issues in README.md.
Severity: security
Trigger: operator action
Promise: S7, D4
Expected: 42501 or 40001, as after a REVOKE of the table privilege itself (the control).
Got: The UPDATE that is sent after the acknowledged REVOKE commits.
Cause: src/sql/binder/bind_modification.cc:57 checks privileges in the catalog of the snapshot, and src/manager/catalog_state.cc:61-64
  rejects a commit only if a table's definition changed. A change of a role (roles.cc:102,153) changes none.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("""
            CREATE ROLE writers; CREATE USER clerk PASSWORD 'clerk' IN ROLE writers;
            CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
            GRANT ALL ON accounts TO writers""")
        clerk = stress_support.connect_as_role(cluster.urls[0], "clerk")
        clerk.execute("BEGIN")
        clerk.execute("SELECT 1")
        administrator.execute("REVOKE ALL ON accounts FROM writers" if is_control else "REVOKE writers FROM clerk")
        stress_support.try_execute(clerk, "UPDATE accounts SET balance = 0")
        stress_support.try_execute(clerk, "COMMIT")
        balance = support.fetch_value(administrator, "SELECT balance FROM accounts")
        return [] if balance == 100 else [f"an UPDATE sent after the REVOKE committed: balance is {balance}, expected 100"]


support.run_reproduction(reproduce)
