"""A setval() of an open transaction gives 40001 directly after a GRANT on the sequence on another coordinator.

Severity: needless failure
Trigger: plain use
Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
Expected: setval() assigns the value, as in PostgreSQL 15.
Got: 40001.
Cause: the request names the sequence's version before the GRANT, so the manager refuses it. SendOperation()
  (src/sql/catalog/sequence_state.cc) cannot distinguish that from an assignment that preceded the GRANT, and so does not repeat it.
Repeats: every run.
"""

import support
from commit_support import open_transaction, run_query_string


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[1])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY)")
        violations = []
        for value in range(100, 2100, 100):
            connection.execute(f"CREATE ROLE clerk_{value}")
            writer = open_transaction(cluster.urls[0], "SELECT count(*) FROM payments")
            connection.execute(f"GRANT USAGE ON {'SCHEMA public' if is_control else 'SEQUENCE payments_id_seq'} TO clerk_{value}")
            response = run_query_string(writer, f"SELECT setval('payments_id_seq', {value}); COMMIT")
            writer.close()
            next_value = connection.execute("SELECT nextval('payments_id_seq')").fetchone()[0]
            if response.sqlstate or next_value != value + 1:
                violations.append(f"setval({value}) gave {response.sqlstate}, and nextval() then gave {next_value}")
        return violations


support.run_reproduction(reproduce)
