"""If an fsync takes 0.4 s on the members' disks, a group that loses its primary never elects another, although the old primary served on the same disks.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5
Expected: writes resume within 10 s; one election needs 4 fsyncs, or 1.6 s.
Got: a write takes 0.9 s before the kill. 30 s after it there is no primary, and the term has reached 14.
Cause: the candidate and then the voter replace log/state, with two fsyncs each, before their messages leave (src/replication/replicated_log.cc:205-221).
src/replication/raft_election.cc:36 gives the campaign a fixed 1.4 s, which includes all four. The candidate then starts a new pre-vote, and
raft_election.cc:73 discards the vote that arrives later. There is no backoff. The manager group uses the same code.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        cluster.run_command("wait", "--all")
        for name in storage_support.DATA_MEMBERS:
            faults.set_rule(name, "*", "*/data/*", delay_s=0.1 if is_control else 0.4)
        write = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
        print("before the kill, a write takes %.1f s" % storage_support.measure_statement(url, write, timeout_s=10)[0])
        storage_support.kill_node(cluster, cluster.get_nodes(role="data", state="primary")[0]["name"])
        duration_s, result = storage_support.measure_statement(url, write, timeout_s=30)
        terms = [storage_support.get_metric(node, "snapshard_replication_term") for node in cluster.get_nodes(role="data") if node["pid"]]
        message = f"after the kill, the write gave {result!r} after {duration_s:.1f} s; the members' terms are {terms}"
        print(message)
        return [message] if duration_s > 10 else []


support.run_reproduction(reproduce)
