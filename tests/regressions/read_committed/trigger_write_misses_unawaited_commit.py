"""At READ COMMITTED, a trigger's write by primary key misses the row of a FOR KEY SHARE holder that committed before the statement took its lock.

Severity: wrong
Trigger: rare use
Promise: I1 and Q1
Expected: as in PostgreSQL, the deletion of a post also deletes the details that were inserted under the post's lock.
Got: the details remain without their post.
Cause: the write shares the snapshot of its calling statement. The holder leaves no version, and the statement has not waited for it.
"""

from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE posts (id int PRIMARY KEY);
CREATE TABLE details (id int PRIMARY KEY);
INSERT INTO posts VALUES (1);
CREATE FUNCTION delete_details() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM details WHERE id = OLD.id; RETURN NULL; END';
CREATE TRIGGER delete_details AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION delete_details();
CREATE SEQUENCE runs;
"""
INSERTION = "SELECT FROM posts WHERE id = 1 FOR KEY SHARE; INSERT INTO details VALUES (1)"
# The sleep lies between the snapshot and the row lock.
DELETION = "DELETE FROM posts WHERE id = 1 AND pg_sleep(nextval('runs') * 0 + 2)::text = ''"


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, deleter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        holder.execute(f"BEGIN; {INSERTION}")
        if is_control:
            holder.execute("COMMIT")
        deletion = executor.submit(execute_statement, deleter, DELETION)
        assert support.wait_until(lambda: support.fetch_value(holder, "SELECT is_called FROM runs"))
        holder.execute("COMMIT")
        outcome = (deletion.result(30), execute_statement(holder, "TABLE details"))
    return [] if outcome == ("DELETE 1", []) else [f"the deletion and the remaining details are {outcome}; expected no details"]


support.run_reproduction(reproduce)
