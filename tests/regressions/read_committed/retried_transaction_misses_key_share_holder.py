"""At READ COMMITTED, a whole transaction on a busy coordinator waits for a FOR KEY SHARE holder, and its next statement misses that holder's row on another group.

Severity: wrong
Trigger: plain use
Promise: I1 and I5
Expected: as in PostgreSQL, the statement after the deletion of a post also deletes the details that were inserted under the post's lock.
Got: DELETE 0, and the details remain without their post.
Cause: under a provisional snapshot, the missing details end the first attempt while it still waits for the post. The retry takes its snapshot before
  it has that lock, but counted as having inherited its rows, so it ignored its wait.
  The holder leaves no version that would cause another retry. The control's holder uses FOR SHARE, which does.
"""

import time

import isolation_support
import support

POST_COUNT = 24
WAIT_S = 0.1


def reproduce(is_control):
    lock_mode = "SHARE" if is_control else "KEY SHARE"
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        holder, deleter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute("CREATE TABLE posts (id int PRIMARY KEY); CREATE TABLE details (id int PRIMARY KEY, post_id int)")
        holder.execute(f"INSERT INTO posts SELECT generate_series(1, {POST_COUNT}); INSERT INTO details VALUES (0, NULL)")
        for post_id in range(1, POST_COUNT + 1):
            details_id = post_id + 1000  # About half of the details are on another group than their post.
            holder.execute(f"BEGIN; SELECT FROM posts WHERE id = {post_id} FOR {lock_mode}; INSERT INTO details VALUES ({details_id}, {post_id})")
            # Only a coordinator with recent transactions has prefetched IDs, and so starts under a provisional snapshot.
            for _ in range(40):
                deleter.execute("UPDATE details SET post_id = NULL WHERE id = 0")
            deleter.pgconn.send_query(f"DELETE FROM posts WHERE id = {post_id}; DELETE FROM details WHERE id = {details_id}".encode())
            time.sleep(WAIT_S)
            holder.execute("COMMIT")
            while (result := deleter.pgconn.get_result()) is not None:
                assert not result.error_message, result.error_message
        assert support.fetch_value(holder, "SELECT count(*) FROM posts") == 0
        orphan_count = support.fetch_value(holder, "SELECT count(post_id) FROM details")
    return [f"the details of {orphan_count} of {POST_COUNT} deleted posts remain; expected none"] if orphan_count else []


support.run_reproduction(reproduce)
