"""At READ COMMITTED under a savepoint, a timeout or a cancellation of a function's write aborts the coordinator.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L14, C10
Expected: 57014. After ROLLBACK TO SAVEPOINT, the transaction continues and commits.
Got: the coordinator aborts with "snapshot_validity.cc:44: check failed: !is_whole_ && !run_", which ends all its sessions.
Cause: a function's statements are parts of the caller's computation. An interrupt at a checkpoint (LoopComputation::Fail()) resumes
  none of its coroutines, so RunRepeatably() (statement_snapshots.cc:75) never reaches FinishRun(), and ~ReadCommittedStatement()
  (read_committed_statement.cc:27) does not end the run. With a savepoint the transaction survives the error, and
  SessionState::EndStatement() finds SnapshotValidity::run_ still set. 53200 at a checkpoint takes the same path.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import memory_support
import support

SCHEMA = """
CREATE TABLE samples (id bigint PRIMARY KEY);
CREATE PROCEDURE draw_samples() LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO samples SELECT id FROM generate_series(1, 1000000000) id WHERE md5(id::text) = 'no such hash';
END $$;
"""


def reproduce(is_control):
    level = "REPEATABLE READ" if is_control else "READ COMMITTED"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(SCHEMA)
        return memory_support.check_statements(cluster, "timeout", [
            (f"BEGIN ISOLATION LEVEL {level}", "00000"),
            ("SET LOCAL statement_timeout = '500ms'", "00000"),
            ("SAVEPOINT before_call", "00000"),
            ("CALL draw_samples()", "57014"),
            ("ROLLBACK TO SAVEPOINT before_call", "00000"),
            ("INSERT INTO samples VALUES (1)", "00000"),
            ("COMMIT", "00000")])


support.run_reproduction(reproduce)
