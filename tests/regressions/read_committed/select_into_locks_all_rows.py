"""At READ COMMITTED, SELECT INTO with a locking clause and no LIMIT locks all rows of its query.

Severity: wrong
Trigger: plain use
Promise: F1
Expected: as in PostgreSQL and at the default level, it locks the row that it returns, so a second worker gets the second job.
Got: the second worker skips all jobs, and gets NULL.
Cause: a statement that may run again ignored the number of rows that its reader needs.
"""

import isolation_support
import sql_support
import support

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, is_done bool);
INSERT INTO jobs SELECT id, false FROM generate_series(1, 9) id;
CREATE TABLE assignments (job int);
CREATE FUNCTION take_job() RETURNS int LANGUAGE plpgsql AS $$
DECLARE job int;
BEGIN SELECT id INTO job FROM jobs WHERE NOT is_done ORDER BY id {limit} FOR UPDATE {policy}; RETURN job; END $$;
"""


def reproduce(is_control):
    violations = []
    limit = "LIMIT 1" if is_control else ""
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        first, second = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        first.execute(SCHEMA.format(limit=limit, policy="SKIP LOCKED"))
        for statement in ["SELECT take_job()", "INSERT INTO assignments VALUES (take_job()) RETURNING job"]:
            jobs = [sql_support.execute_statement(worker, f"BEGIN; {statement}") for worker in (first, second)]
            if jobs != [["1"], ["2"]]:
                violations.append(f"{statement} gave two workers {jobs}, expected the jobs 1 and 2")
            for worker in (first, second):
                worker.execute("ROLLBACK")

        first.execute("DROP TABLE jobs, assignments; DROP FUNCTION take_job;" + SCHEMA.format(limit=limit, policy=""))
        job = isolation_support.run_beside_holder(first, "UPDATE jobs SET is_done = true WHERE id = 1",
                                                  lambda: sql_support.execute_statement(second, "BEGIN; SELECT take_job()"), False)
        if job != ["2"]:
            violations.append(f"after the first job was done, take_job() gave {job}, expected 2")
    return violations


support.run_reproduction(reproduce)
