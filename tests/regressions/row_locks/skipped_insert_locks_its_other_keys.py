"""A row that ON CONFLICT DO NOTHING skips for one unique key keeps a lock on its other, absent key, so other insertions wait or deadlock.

Severity: promise
Trigger: plain use
Promise: Q1, Q6 and G24
Expected: as in PostgreSQL, a skipped row locks nothing, and both transactions commit.
Got: an insertion of the absent key waits until the other transaction ends. If both do so, one gets 40P01.
Cause: the searches for conflicts run one index at a time, and LockEntry() locks each absent key. Nothing releases that lock when a later search finds a conflict.
"""

from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SCHEMA = "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1, 'taken@example.com')"


def insert_and_commit(connection, user_id):
    result = execute_statement(connection, f"INSERT INTO users VALUES ({user_id}, '{user_id}@example.com')")
    connection.execute("COMMIT")
    return result


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster, ThreadPoolExecutor(2) as executor:
        writers = [isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2)]
        writers[0].execute(SCHEMA)
        conflict_target = "(email)" if is_control else ""
        for writer, user_id in zip(writers, (2, 3)):
            writer.execute("BEGIN")
            assert execute_statement(writer, f"INSERT INTO users VALUES ({user_id}, 'taken@example.com') ON CONFLICT {conflict_target} DO NOTHING") == "INSERT 0 0"
        results = list(executor.map(insert_and_commit, writers, (3, 2), timeout=60))
    return [] if results == ["INSERT 0 1"] * 2 else [f"the insertions gave {results}; expected INSERT 0 1 for both"]


support.run_reproduction(reproduce)
