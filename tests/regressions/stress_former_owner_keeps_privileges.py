"""After ALTER TABLE ... OWNER TO, the former owner still reads and writes the table if it was ever the target of a GRANT on it.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S7, Q1
Expected: 42501. PostgreSQL transfers the former owner's entries of the access list to the new owner.
Got: The former owner's UPDATE commits.
Cause: src/sql/ddl/table_alteration.cc:325 replaces `owner` and keeps grants[old owner]. objects.cc:74 does the same for schemas.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("""
            CREATE USER former PASSWORD 'former'; CREATE USER successor;
            CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
            ALTER TABLE accounts OWNER TO former""")
        if not is_control:
            administrator.execute("GRANT ALL ON ALL TABLES IN SCHEMA public TO former")
        administrator.execute("ALTER TABLE accounts OWNER TO successor")
        error = stress_support.try_execute(stress_support.connect_as_role(cluster.urls[0], "former"), "UPDATE accounts SET balance = 0")
        return [] if error else ["the former owner updated accounts, expected 42501"]


support.run_reproduction(reproduce)
