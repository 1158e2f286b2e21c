"""A cancel request for a running query of many statements is often ignored: the query runs on for seconds and commits.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C8
Expected: As in PostgreSQL, the query ends with 57014 at the next statement, and its open transaction rolls back.
Got: The query succeeds, and all of its rows are committed.
Cause: src/coordinator/session/state/session_state.cc:97 ignores a cancel between two statements, where a long query waits for the
    scheduler (src/coordinator/session/protocol/simple_query.cc:44-45; session.cc:98-99 for a pipeline). session_state.cc:79-81 clears
    one that arrived while a statement could not be interrupted, such as a COMMIT.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import time

import support

INSERT = "INSERT INTO payments VALUES (1);"
SCRIPTS = {"one transaction of 50,000 inserts": INSERT * 50000, "1,000 transactions": f"BEGIN; {INSERT} COMMIT;" * 1000}


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        client, observer = (support.connect(url) for url in cluster.urls)
        client.execute("CREATE TABLE payments (id int); CREATE TABLE started_runs (id int)")
        for description, script in {"one statement": "SELECT pg_sleep(5)"}.items() if is_control else SCRIPTS.items():
            for _ in range(8):
                client.rollback()
                observer.execute("DELETE FROM started_runs")
                text = "INSERT INTO started_runs VALUES (1); COMMIT;" + script
                query = concurrent.futures.ThreadPoolExecutor().submit(client.pgconn.exec_, text.encode())
                while not query.done() and support.fetch_value(observer, "SELECT count(*) FROM started_runs") == 0:
                    time.sleep(0.01)
                time.sleep(0.1)
                client.cancel()
                cancel_time = time.monotonic()
                command_tag = query.result(timeout=100).command_status
                if command_tag and (duration_s := time.monotonic() - cancel_time) > 0.5:
                    violations.append(f"{description}: succeeded {duration_s:.1f} s after the cancel request was answered")
                    break
    return violations


support.run_reproduction(reproduce)
