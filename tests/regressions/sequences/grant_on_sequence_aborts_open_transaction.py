"""A GRANT on a sequence to another role fails an open transaction's next nextval() with 40001.

Severity: needless failure
Trigger: plain use
Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
Expected: the transaction commits, as in PostgreSQL 15.
Got: 40001.
Cause: a request for values names the version of the sequence's whole definition (committed_version, src/sql/catalog/catalog.cc),
  which includes its grants.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import support
from commit_support import open_transaction, run_query_string

INSERT = "INSERT INTO payments DEFAULT VALUES"
# The concurrent DDL, the open transaction's statement, and the expected SQLSTATE.
CASES = [
    ("GRANT USAGE ON SEQUENCE payments_id_seq TO clerk", INSERT, None),
    ("COMMENT ON SEQUENCE payments_id_seq IS 'text'", "SELECT last_value FROM payments_id_seq", None),
    ("ALTER TABLE payments OWNER TO clerk", "SELECT setval('payments_id_seq', nextval('payments_id_seq'))", None),
    ("ALTER SEQUENCE payments_id_seq INCREMENT 2", INSERT, "40001"),
    ("ALTER SEQUENCE payments_id_seq RESTART 100", INSERT, "40001"),
    ("ALTER SEQUENCE payments_id_seq RENAME TO old_ids", "SELECT nextval('payments_id_seq')", "40001")]


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[1])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY); CREATE ROLE clerk")
        violations = []
        for ddl, statement, expected in CASES:
            writer = open_transaction(cluster.urls[0], "SELECT count(*) FROM payments")
            connection.execute("GRANT USAGE ON SCHEMA public TO clerk" if is_control else ddl)
            response = run_query_string(writer, f"{statement}; COMMIT")
            writer.close()
            if response.sqlstate != (None if is_control else expected):
                violations.append(f"after {ddl}, {statement} gave {response.sqlstate}")
        return violations


support.run_reproduction(reproduce)
