"""A function whose exception handler has rolled back its locks returns while other sessions still find them held.

Severity: wrong
Trigger: ordinary fault
Promise: G24, G25. docs/locks.md: a rollback completes once its locks are released.
Expected: once the caller has the function's result, a try-lock succeeds and SKIP LOCKED returns the row, as in PostgreSQL.
Got: false, and no row, while the messages of the caller's coordinator are delayed. The control uses ROLLBACK TO instead of a handler.
Cause: RoutineFrame calls TransactionBlock::UndoToLastSavepoint(), and nothing calls ConfirmLockReleases() before the statement completes.
"""

import concurrent.futures
import itertools
import time

import support
from commit_support import start_query_string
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
# The statement that starts the holder's transaction block, if any, and whether the call uses the extended protocol.
MODES = [("BEGIN", False), ("BEGIN ISOLATION LEVEL SERIALIZABLE", True), ("BEGIN ISOLATION LEVEL REPEATABLE READ", False), ("", False), ("", True)]


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, event_loop_count=1) as (cluster, proxy), concurrent.futures.ThreadPoolExecutor() as executor:
        client = support.connect(cluster.urls[1])
        client.execute(f"CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1); {FUNCTION}")
        violations = []
        for (query, expected, receiver), (begin, is_extended) in itertools.product(CASES, MODES[:1] if is_control else MODES):
            holder = support.connect(cluster.urls[0])
            holder.execute(f"{begin}; SELECT 1")
            if is_control:
                holder.execute(f"SAVEPOINT s; {query}")
                proxy.hold_flows(sender="coordinator-0", receiver=receiver)
                call = start_query_string(holder, "ROLLBACK TO s", delay_s=0)
            else:
                if is_extended:
                    call = executor.submit(holder.execute, "SELECT try_job(%s)", (query,))
                    time.sleep(0.7)
                else:
                    call = start_query_string(holder, f"SELECT try_job('{query}')", delay_s=0.7)
                proxy.hold_flows(sender="coordinator-0", receiver=receiver)
            if not concurrent.futures.wait([call], timeout=1).done:
                proxy.release_flows(sender="coordinator-0", receiver=receiver)
            outcome = call.result(30)
            assert is_extended or outcome.sqlstate is None
            result = execute_statement(client, query)
            proxy.release_flows(sender="coordinator-0", receiver=receiver)
            if result != expected:
                violations.append(f"{query} after {begin!r}, is_extended={is_extended}: expected {expected}, got {result}")
            execute_statement(holder, "ROLLBACK")
        return violations


support.run_reproduction(reproduce)
