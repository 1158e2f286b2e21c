"""At READ COMMITTED, the retry of a whole transaction locks a row that its first attempt did not find, waits for its FOR KEY SHARE holder, and misses that holder's insertion.

Severity: wrong
Trigger: rare use
Promise: I1 and I5
Expected: as in PostgreSQL, the statement after the deletion of a post also deletes the details that were inserted under the post's lock.
Got: the details remain without their post.
Cause: an attempt that had inherited rows ignored the wait of each request that its predecessor had sent in the same command to the same group.
  The control's holder uses FOR SHARE, which leaves a version.
"""

import isolation_support
import support
from commit_support import start_query_string

SCHEMA = """
CREATE TABLE posts (id int PRIMARY KEY);
CREATE TABLE details (id int PRIMARY KEY);
CREATE TABLE counters (id int PRIMARY KEY, value int);
INSERT INTO counters VALUES (1, 0);
"""
INCREMENT = "UPDATE counters SET value = value + 1 WHERE id = 1"
DELETION = f"DELETE FROM posts WHERE id = 1; DELETE FROM details WHERE id = 1; {INCREMENT}"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        observer, deleter, counter_holder, post_holder = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(4))

        def wait_for_waiter(holder):
            query = f"SELECT count(*) FROM snapshard_lock_waits WHERE holder_pid = {holder.info.backend_pid}"
            assert support.wait_until(lambda: deletion.done() or support.fetch_value(observer, query))

        observer.execute(SCHEMA)
        counter_holder.execute(f"BEGIN; {INCREMENT}")
        deletion = start_query_string(deleter, DELETION)
        wait_for_waiter(counter_holder)
        observer.execute("INSERT INTO posts VALUES (1)")
        lock_mode = "SHARE" if is_control else "KEY SHARE"
        post_holder.execute(f"BEGIN; SELECT FROM posts WHERE id = 1 FOR {lock_mode}; INSERT INTO details VALUES (1)")
        counter_holder.execute("COMMIT")
        wait_for_waiter(post_holder)
        post_holder.execute("COMMIT")
        assert deletion.result(30).sqlstate is None, deletion.result().message
        orphan_ids = observer.execute("SELECT id FROM details EXCEPT SELECT id FROM posts").fetchall()
    return [f"the details of the deleted post {post_id} remain" for post_id, in orphan_ids]


support.run_reproduction(reproduce)
