"""Many sessions on one row, and large statements beside them."""

import contextlib
import resource

from support.stability import expect_stable_cluster
from support.wire import WireConnection, encode_query

SESSION_COUNT = 3000


def test_sessions_that_reference_and_update_one_parent_disturb_nothing(cluster, connection):
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    connection.execute("""
        CREATE TABLE parent (id int PRIMARY KEY, total int);
        CREATE TABLE child (id serial PRIMARY KEY, parent_id int REFERENCES parent);
        INSERT INTO parent VALUES (1, 0)""")
    query = encode_query("INSERT INTO child (parent_id) VALUES (1);"
                         "UPDATE parent SET total = total + 1 WHERE id = 1")
    urls = cluster.get_urls()
    with expect_stable_cluster(cluster), contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(WireConnection(urls[index % len(urls)])).log_in()
                    for index in range(SESSION_COUNT)]
        for session in sessions:
            session.send(query)
        for session in sessions:
            assert [message[0] for message in session.read_messages()] == ["C", "C", "Z"]
    totals = connection.execute("SELECT total, (SELECT count(*) FROM child) FROM parent")
    assert totals.fetchone() == (SESSION_COUNT, SESSION_COUNT)
