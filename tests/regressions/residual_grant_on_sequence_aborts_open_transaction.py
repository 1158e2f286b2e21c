"""A GRANT on a sequence to another role fails an open transaction's next nextval() with 40001.

Open: see the known issues in README.md.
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


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY); CREATE ROLE clerk")
        writer = open_transaction(cluster.urls[0], "SELECT count(*) FROM payments")
        connection.execute(f"GRANT USAGE ON {'SCHEMA public' if is_control else 'SEQUENCE payments_id_seq'} TO clerk")
        response = run_query_string(writer, "INSERT INTO payments DEFAULT VALUES; COMMIT")
        return [f"the INSERT failed with {response.sqlstate}: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
