"""After a 40001, the client's retry waits for a locked row although it uses NOWAIT, SKIP LOCKED or a short lock_timeout.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G24, C10
Expected: NOWAIT fails and SKIP LOCKED returns the next job at once; lock_timeout = 50ms ends the wait after 50 ms.
Got: Each retry takes over 1 s.
Cause: src/coordinator/transaction/distributed_transaction.cc:392-397 reserves the rows of the conflict with a fixed timeout of 1 s, whatever
    the wait policy and lock_timeout are. docs/clients.md documents the wait of 1 s, but no exception to these three.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import support

CASES = [("NOWAIT", 0), ("SKIP LOCKED", 0), ("", 50)]


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        worker, competitor = (support.connect(url) for url in cluster.urls)
        competitor.execute("CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int); INSERT INTO jobs VALUES (1, 0), (2, 0)")
        for wait_policy, lock_timeout_ms in CASES:
            first_query = b"BEGIN; SELECT count(*) FROM jobs"
            claim = f"SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE {wait_policy}".encode()
            worker.execute(f"SET lock_timeout = {lock_timeout_ms}")
            worker.pgconn.exec_(first_query)
            if not is_control:  # Makes the first attempt fail with 40001.
                competitor.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1")
            worker.pgconn.exec_(claim)
            worker.rollback()

            competitor.execute("BEGIN; SELECT 1 FROM jobs WHERE id = 1 FOR UPDATE")
            start_time = time.monotonic()
            worker.pgconn.exec_(first_query)
            worker.pgconn.exec_(claim)
            if (duration_s := time.monotonic() - start_time) > 0.9:
                violations.append(f"the retry with {wait_policy or f'lock_timeout = {lock_timeout_ms}'} took {duration_s:.2f} s")
            worker.rollback()
            competitor.rollback()
    return violations


support.run_reproduction(reproduce)
