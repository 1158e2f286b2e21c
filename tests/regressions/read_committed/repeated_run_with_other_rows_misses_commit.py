"""At READ COMMITTED, the second run of a statement locks another row than the first, and its trigger misses the insertion of that row's FOR KEY SHARE holder.

Severity: wrong
Trigger: rare use
Promise: I1 and Q1
Expected: as in PostgreSQL, the deletion of a post also deletes the details that were inserted under the post's lock.
Got: the details of the second run's post remain without it.
Cause: a run that had kept the locks of its predecessor accepted a trigger's missing row without a check, as if its snapshot followed all its locks.
  The control's statement deletes the same post in each run.
"""

import isolation_support
import support
from commit_support import start_query_string

SCHEMA = """
CREATE TABLE posts (id int PRIMARY KEY);
CREATE TABLE details (id int PRIMARY KEY);
INSERT INTO posts VALUES (1), (2), (3);
CREATE FUNCTION delete_details() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM details WHERE id = OLD.id; RETURN NULL; END';
CREATE TRIGGER delete_details AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION delete_details();
CREATE SEQUENCE runs;
"""
# The sleep lies between the snapshot and the row lock of each run.
DELETION = "DELETE FROM posts WHERE id = (SELECT {} FROM nextval('runs') AS run WHERE pg_sleep(run * 0 + 2)::text = '')"


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        observer, deleter, *holders = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(5))
        observer.execute(SCHEMA)
        for post_id, holder in enumerate(holders, 1):
            holder.execute(f"BEGIN; SELECT FROM posts WHERE id = {post_id} FOR KEY SHARE; INSERT INTO details VALUES ({post_id})")
        deletion = start_query_string(deleter, DELETION.format("1" if is_control else "run"), delay_s=0)
        for run_number, holder in enumerate(holders, 1):
            query = f"SELECT is_called AND last_value >= {run_number} FROM runs"
            assert support.wait_until(lambda: deletion.done() or support.fetch_value(observer, query))
            holder.execute("COMMIT")
        assert deletion.result(30).command_tags == ["DELETE 1"], deletion.result()
        orphan_ids = observer.execute("SELECT id FROM details EXCEPT SELECT id FROM posts").fetchall()
    return [f"the details of the deleted post {post_id} remain" for post_id, in orphan_ids]


support.run_reproduction(reproduce)
