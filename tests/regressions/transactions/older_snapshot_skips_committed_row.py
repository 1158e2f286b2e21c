"""After another coordinator's commit has been acknowledged, a transaction with an older snapshot skips its row as locked.

Severity: wrong
Trigger: ordinary fault (a data primary pauses for about 0.2 s)
Promise: G24, Q1
Expected: 40001, as in PostgreSQL 15 and as without the pause: no transaction holds the row, and it has changed since the snapshot.
Got: no row from SKIP LOCKED, and 55P03 from NOWAIT.
Cause: RequestAccess::WaitForPendingRelease() (src/datanode/request_access.cc) waits only for a holder that has finished according to
  the data node's mirror. A request with an older snapshot does not advance the mirror, and here it is read before the decision.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import signal
import time

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse
from commit_support import create_accounts, run_query_string, start_query_string


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        writer, holder = (support.connect(cluster.urls[0]) for _ in range(2))
        wire_worker, reader = WireConnection(cluster.urls[1]), support.connect(cluster.urls[1])
        worker = wire_worker.login
        free_id, locked_id = (ids[0] for ids in create_accounts(writer))
        for policy, uses_portal in [("SKIP LOCKED", False), ("NOWAIT", False)] * 3 + [("SKIP LOCKED", True), ("NOWAIT", True)]:
            for connection in (worker, reader):
                run_query_string(connection, "BEGIN; SELECT count(*) FROM accounts")
            claim_query = f"SELECT id FROM accounts WHERE id = {free_id} FOR UPDATE {policy}"
            if uses_portal:  # Its second fetch reaches the row.
                query = f"SELECT id FROM accounts WHERE id IN (40, {free_id}) ORDER BY id DESC FOR UPDATE {policy}"
                wire_worker.send_bytes(encode_parse(query) + encode_bind(portal_name="claims") + encode_execute("claims", 1) + SYNC)
                wire_worker.read_until()
                claim_query = "FETCH claims"
            run_query_string(holder, f"BEGIN; SELECT FROM accounts WHERE id = {locked_id} FOR UPDATE")
            # The UPDATE prepares on group 0, and waits on group 1.
            update = start_query_string(writer, f"UPDATE accounts SET balance = balance + 1 WHERE id + 0 IN ({free_id}, {locked_id})", 0.5)
            paused_nodes = [] if is_control else [node for node in cluster.get_nodes(state="primary") if node["name"].startswith("data-0-")]
            for node in paused_nodes:
                cluster.send_signal(node, signal.SIGSTOP)
            # This query makes the link of the worker's coordinator readable before that of the writer's.
            read = start_query_string(reader, f"SELECT FROM accounts WHERE id = {free_id}", 0.02)
            run_query_string(holder, "ROLLBACK")
            is_committed = update.result().sqlstate is None
            time.sleep(0.5 if is_control else 0)
            claim = start_query_string(worker, claim_query, 0.1)
            for node in paused_nodes:
                cluster.send_signal(node, signal.SIGCONT)
            response = claim.result()
            read.result()
            if is_committed and response.sqlstate != "40001":
                violations.append(f"{policy} gave {response.sqlstate or response.row_sets}; expected 40001")
            for connection in (worker, reader):
                run_query_string(connection, "ROLLBACK")
    return violations


support.run_reproduction(reproduce)
