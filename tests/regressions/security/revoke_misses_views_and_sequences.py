"""After a REVOKE, an open transaction still reads a view and uses a sequence, and a cascade still runs.

Severity: promise
Trigger: plain use
Promise: S7, Q1
Expected: 42501, as in PostgreSQL. After a table swap, 40001, because a retry reads the new table.
Got: each statement succeeds, and the one after the swap gets 42501.
Cause: only the first read of a table asked for the latest privileges, sequence functions checked
  the snapshot's, and a referential action checked none.
"""

import support
from commit_support import open_transaction, run_query_string

SCHEMA = """
    CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff;
    CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE next_t (LIKE t); INSERT INTO t VALUES (1);
    CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE ON UPDATE SET NULL);
    INSERT INTO child VALUES (1); ALTER TABLE child OWNER TO staff;
    CREATE VIEW constant AS SELECT 1; CREATE VIEW ids AS TABLE t; CREATE SEQUENCE s;
    GRANT ALL ON t, next_t, constant, ids TO staff; GRANT ALL ON SEQUENCE s TO staff"""
REVOKE_ROLE = ("REVOKE staff FROM clerk", "GRANT staff TO clerk")
REVOKE_VIEWS = ("REVOKE ALL ON constant, ids FROM staff", "GRANT ALL ON constant, ids TO staff")
REVOKE_USAGE = ("REVOKE ALL ON SEQUENCE s FROM staff", "GRANT ALL ON SEQUENCE s TO staff")
SWAP = ("ALTER TABLE t RENAME TO old_t; ALTER TABLE next_t RENAME TO t;"
        "REVOKE ALL ON old_t FROM staff", "SELECT")
# The concurrent DDL and its reversal, the open transaction's statement, and the expected SQLSTATE.
CASES = [
    (REVOKE_VIEWS, "TABLE constant", "42501"),
    (REVOKE_VIEWS, "TABLE ids", "42501"),
    (REVOKE_ROLE, "SELECT nextval('s')", "42501"),
    (REVOKE_USAGE, "SELECT nextval('s')", "42501"),
    (REVOKE_ROLE, "SELECT setval('s', 1000)", "42501"),
    (REVOKE_ROLE, "SELECT last_value FROM s", "42501"),
] * 3 + [(SWAP, "TABLE t", "40001")]


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        administrator = support.connect(cluster.urls[1])
        administrator.execute(SCHEMA)
        violations = []

        def check_statement(connection, statement, expected):
            sqlstate = run_query_string(connection, statement).sqlstate
            if sqlstate != (None if is_control else expected):
                violations.append(f"{statement} gave {sqlstate}")
            connection.execute("ROLLBACK")

        if not is_control:
            administrator.execute("REVOKE DELETE, UPDATE ON child FROM staff")
        for statement, expected in [("DELETE FROM t", "42501"), ("UPDATE t SET id = 2", "42501"),
                                    ("DELETE FROM t WHERE id = 2", None),
                                    ("UPDATE t SET id = 1", None)]:
            check_statement(open_transaction(cluster.urls[0], "SELECT"), statement, expected)
        for (ddl, reversal), statement, expected in CASES:
            connection = open_transaction(
                cluster.urls[0], "SET ROLE clerk;" + ("SELECT" if ddl == SWAP[0] else "TABLE t"))
            if not is_control:
                administrator.execute(ddl)
            check_statement(connection, statement, expected)
            administrator.execute(reversal)
        if not is_control and support.fetch_value(administrator, "SELECT nextval('s')") > 1000:
            violations.append("the refused setval() took effect")
        return violations


support.run_reproduction(reproduce)
