"""A function whose exception handler has rolled back its locks returns while other sessions still find them held.

Open: see the known issues in README.md.
Severity: wrong
Trigger: ordinary fault
Promise: G24, G25. docs/locks.md: a rollback completes once its locks are released.
Expected: once the caller has the function's result, a try-lock succeeds and SKIP LOCKED returns the row, as in PostgreSQL.
Got: false, and no row, while the messages of the caller's coordinator are delayed. The control uses ROLLBACK TO instead of a handler.
Cause: RoutineFrame calls TransactionBlock::UndoToLastSavepoint(), and nothing calls ConfirmLockReleases() before the statement completes.
"""

import concurrent.futures

import support
from commit_support import open_transaction, start_query_string
from record_support import start_proxied_cluster
from sql_support import execute_statement

FUNCTION = """CREATE FUNCTION try_job(statement text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statement;
  PERFORM pg_sleep(1);
  RAISE EXCEPTION 'the job has failed';
EXCEPTION WHEN raise_exception THEN
  RETURN false;
END $$"""
# The query, its result if the lock is free, and the receiver of the release.
CASES = [("SELECT id FROM jobs FOR UPDATE SKIP LOCKED", ["1"], "data"), ("SELECT pg_try_advisory_xact_lock(1)", ["t"], "manager")]


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, event_loop_count=1) as (cluster, proxy):
        client = support.connect(cluster.urls[1])
        client.execute(f"CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1); {FUNCTION}")
        violations = []
        for query, expected, receiver in CASES:
            holder = open_transaction(cluster.urls[0], "SELECT 1")
            if is_control:
                holder.execute(f"SAVEPOINT s; {query}")
                proxy.hold_flows(sender="coordinator-0", receiver=receiver)
                call = start_query_string(holder, "ROLLBACK TO s", delay_s=0)
            else:
                call = start_query_string(holder, f"SELECT try_job('{query}')", delay_s=0.7)
                proxy.hold_flows(sender="coordinator-0", receiver=receiver)
            if not concurrent.futures.wait([call], timeout=1).done:
                proxy.release_flows(sender="coordinator-0", receiver=receiver)
            assert call.result(30).sqlstate is None
            result = execute_statement(client, query)
            proxy.release_flows(sender="coordinator-0", receiver=receiver)
            if result != expected:
                violations.append(f"{query}: expected {expected}, got {result}")
            execute_statement(holder, "ROLLBACK")
        return violations


support.run_reproduction(reproduce)
