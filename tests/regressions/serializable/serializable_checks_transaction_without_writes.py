"""A SERIALIZABLE transaction that has neither written nor locked a row gets 40001 at COMMIT, if one of its statements could have.

Severity: promise
Trigger: plain use
Promise: I8: "A transaction that neither writes nor locks rows is never checked"
Expected: as in PostgreSQL, the poll of an empty queue commits, although a job is inserted meanwhile.
Got: 40001 "due to read/write dependencies".
Cause: src/coordinator/transaction/two_phase_commit.cc:94 omits the check only without participants. Each group that gets a locking request
  is a participant, even if the request matches no row.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

POLLS = ["SELECT * FROM jobs FOR UPDATE SKIP LOCKED", "DELETE FROM jobs RETURNING *"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        worker, producer = (isolation_support.connect_at_level(cluster.urls[0], "serializable") for _ in range(2))
        worker.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
        for poll in ["SELECT * FROM jobs"] if is_control else POLLS:
            producer.execute("DELETE FROM jobs")
            worker.execute("BEGIN")
            assert worker.execute(poll).fetchall() == []
            producer.execute("INSERT INTO jobs VALUES (1)")
            if error := isolation_support.get_sql_state(lambda: worker.execute("COMMIT")):
                violations.append(f"after {poll} returned no row, COMMIT gave {error}")
        # This one has seen both the absence of a row and the row, so it must be checked.
        worker.execute("BEGIN; SELECT * FROM jobs; SAVEPOINT insertion")
        producer.execute("INSERT INTO jobs VALUES (2)")
        error = isolation_support.get_sql_state(lambda: worker.execute("INSERT INTO jobs VALUES (2)"))
        if error.startswith("23505"):
            error = isolation_support.get_sql_state(lambda: worker.execute("ROLLBACK TO insertion; COMMIT"))
        if not str(error).startswith("40001"):
            violations.append(f"after an insertion that met a newer row, expected 40001, got {error}")
    return violations


support.run_reproduction(reproduce)
