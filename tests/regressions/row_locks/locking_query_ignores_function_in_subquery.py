"""A locking query returns a row that its own function has changed, if the call is in a subquery of the select list.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL, and as for a direct call, the result omits the changed row, which does not count for the LIMIT.
Got: the changed row, with its old values.
Cause: StatementBinder::AddLocking() added the second lock only if CallsVolatileRoutine() found a call in an output expression. It does not visit subqueries.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int); INSERT INTO jobs VALUES (1, 0), (2, 0);
    CREATE FUNCTION start_job(job_id int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN UPDATE jobs SET attempt_count = 1 WHERE id = job_id AND id = 1; RETURN job_id; END'"""


def reproduce(is_control):
    call = "start_job(id)" if is_control else "(SELECT start_job(id))"
    return check_cases(SETUP, [[(f"SELECT {call}, attempt_count FROM jobs ORDER BY id LIMIT 1 FOR UPDATE", ["2|0"])]])


support.run_reproduction(reproduce)
