"""At READ COMMITTED, a whole transaction's write by primary key misses the row of a FOR KEY SHARE holder that committed between its snapshot and its lock.

Severity: wrong
Trigger: rare use
Promise: I1 and I5
Expected: as in PostgreSQL, the statement after the deletion of a post also deletes the details that were inserted under the post's lock.
Got: the details remain without their post.
Cause: on an idle coordinator the attempt begins with a confirmed snapshot, which ChooseReadCommittedSnapshot() keeps for all its writes by key.
  The holder leaves no version and was not awaited, so SnapshotValidity::RecordCurrentResponse() requires no new snapshot.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support

# The loop lies between the snapshot and the row lock. A query in its place would take a new snapshot.
DELETION = "DO 'BEGIN FOR i IN 1..10000000 LOOP END LOOP; DELETE FROM posts WHERE id = {0}; DELETE FROM details WHERE id = {0}; END'"
POST_COUNT = 3


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, deleter = (isolation_support.connect_at_level(url) for url in cluster.urls)
        holder.execute("CREATE TABLE posts (id int PRIMARY KEY); CREATE TABLE details (id int PRIMARY KEY)")
        holder.execute(f"INSERT INTO posts SELECT generate_series(1, {POST_COUNT})")
        for post_id in range(1, POST_COUNT + 1):
            holder.execute(f"BEGIN; SELECT FROM posts WHERE id = {post_id} FOR KEY SHARE; INSERT INTO details VALUES ({post_id})")
            if is_control:
                holder.execute("COMMIT")
            time.sleep(0.5)  # The deleter's coordinator becomes idle.
            deletion = executor.submit(deleter.execute, DELETION.format(post_id))
            time.sleep(0.2)
            holder.execute("COMMIT")
            deletion.result(120)
        assert support.fetch_value(holder, "SELECT count(*) FROM posts") == 0
        orphan_count = support.fetch_value(holder, "SELECT count(*) FROM details")
    return [f"the details of {orphan_count} of {POST_COUNT} deleted posts remain; expected none"] if orphan_count else []


support.run_reproduction(reproduce)
