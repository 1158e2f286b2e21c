"""A rollback undoes the DISCARD ALL that began its pipeline, so a pooled session has its previous user's role and search_path again.

Severity: wrong
Trigger: plain use
Promise: C1, C11, Q1
Expected: DISCARD ALL commits at once, as in PostgreSQL 15, so `role` and `search_path` stay reset whatever follows in the pipeline.
Got: if the next statement is BEGIN and that block rolls back, or if the next statement fails, the earlier `role` and `search_path` return.
Cause: Run(Discard) (src/coordinator/session/statement/utility_statements.cc:131) resets the variables within the implicit transaction,
which lasts until Sync or becomes the block.
Repeats: 3 of 3 runs; control, with Sync after DISCARD ALL, 0 of 1.
"""

import support
from clients_support import SYNC, WireConnection, encode_statement


def check_server(url, is_control):
    support.connect(url).execute("CREATE ROLE tenant")
    violations = []
    for next_statement in ["BEGIN", "SELECT 1 / 0"]:
        connection = WireConnection(url)
        expected = connection.run_query("SHOW role; SHOW search_path")
        connection.run_query("SET ROLE tenant; SET search_path = tenant")
        connection.send_bytes(encode_statement("DISCARD ALL") + (SYNC if is_control else b"") + encode_statement(next_statement) + SYNC)
        for _ in range(2 if is_control else 1):
            connection.read_until()
        connection.run_query("ROLLBACK")
        actual = connection.run_query("SHOW role; SHOW search_path")
        if actual != expected:
            values = [body[6:].decode() for message_type, body in actual if message_type == b"D"]
            violations.append(f"after DISCARD ALL, {next_statement} and ROLLBACK: expected the default role and search_path, got {values}")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
