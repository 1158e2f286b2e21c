"""Beside unrelated DDL, nextval() ignores a GRANT of its own transaction, and fails with 42501, which no client retries.

Severity: promise
Trigger: plain use. A migration grants a sequence, sets the role and inserts, while another session creates a table (not with --control).
Promise: D1, D4
Expected: the second INSERT succeeds as in PostgreSQL 15. 0dd6aaf gives the retryable 40001.
Got: 42501, permission denied for sequence.
Cause: 6243bfc5. CheckSequencePrivilege (src/sql/catalog/catalog_functions.cc) also requires the privilege in the newest committed catalog,
which lacks the transaction's own changes.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        migration, other = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        migration.execute("CREATE ROLE application; CREATE TABLE payments (id serial PRIMARY KEY)")
        migration.execute("BEGIN; GRANT ALL ON payments, payments_id_seq TO application; SET ROLE application")
        migration.execute("INSERT INTO payments DEFAULT VALUES")
        if not is_control:
            other.execute("CREATE TABLE unrelated (id int)")
        result = sql_support.execute_statement(migration, "INSERT INTO payments DEFAULT VALUES")
        return [] if result == "INSERT 0 1" else [f"the INSERT gave {result}"]


support.run_reproduction(reproduce)
