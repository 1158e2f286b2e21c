"""A READ ONLY report that has rolled an advisory lock back gets 40001 at its COMMIT after a pause of its coordinator.

Severity: promise
Trigger: rare use
Promise: G30
Expected: the report holds no lock during the pause, and commits, as it does without the lock (the control).
Got: 40001.
Cause: since 3dd7e254, TwoPhaseCommit::Commit() sends such a commit to the manager, which has aborted the ID at the expiry of the coordinator's session.
  HasRolledBackLock() stays true although the ROLLBACK TO has already confirmed the release.
"""

import signal

import links_support
import support
from sql_support import execute_statement


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        report, observer = (support.connect(url) for url in cluster.urls)
        report.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
        report.execute("BEGIN READ ONLY; SAVEPOINT before_lock")
        report.execute("SELECT 1" if is_control else "SELECT pg_try_advisory_xact_lock(1)")
        report.execute("ROLLBACK TO before_lock; SELECT count(*) FROM accounts; SELECT pg_sleep(6)")  # The snapshot is pinned after 5 s.
        assert support.fetch_value(observer, "SELECT pg_try_advisory_xact_lock(1)")
        node = cluster.get_nodes(name="coordinator-0")[0]
        cluster.send_signal(node, signal.SIGSTOP)
        is_expired = support.wait_until(lambda: links_support.find_log_lines(cluster, "expiring the session of coordinator-0"), 20)
        cluster.send_signal(node, signal.SIGCONT)
        assert is_expired, "the manager session of coordinator-0 has not expired"
        results = [execute_statement(report, statement) for statement in ("SELECT count(*) FROM accounts", "COMMIT")]
    return [] if results == [["1"], "COMMIT"] else [f"the query and the COMMIT after the pause gave {results}"]


support.run_reproduction(reproduce)
