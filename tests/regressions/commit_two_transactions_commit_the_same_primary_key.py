"""After ROLLBACK TO undoes a large INSERT, two concurrent transactions insert one primary key, both commit, and a row is lost.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P3, P1, D10
Expected: at most one of the transactions that insert the key commits.
Got: two commit, and the table has only one of their rows.
Cause: src/datanode/request_access.cc:153-154: a waiter that finds a spilled row releases its lock, which grants it to
  the next waiter, and then LockTable::Restore() also grants it to the row's writer. The next waiter is a long request
  and resumes only after the SpillRollbackRecord is applied, so both exclusive holders find the key absent.
Repeats: 7 of 7 runs; control 0 of 2.
"""

import threading

import support
from commit_support import open_transaction, run_query_string, start_query_string

CONTENDED_ID = 300


def run_batch_updates(url):
    """Keeps a long request on the data node's loop. The UPDATE matches no row."""
    connection = support.connect(url)
    while run_query_string(connection, "UPDATE notes SET body = '' WHERE md5(body) = ''").sqlstate is None:
        pass


def run_round(url, table_name, document_size):
    """Returns the writers that committed a row with CONTENDED_ID."""
    insert = f"INSERT INTO {table_name}"
    loader = open_transaction(url, f"""
        SAVEPOINT before_load;
        {insert} SELECT id, 'loader', repeat('x', {document_size}) FROM generate_series(1, {CONTENDED_ID}) id;
        SELECT count(*) FROM {table_name}""")
    connections = {"single": open_transaction(url, "SELECT 1"), "batch": open_transaction(url, "SELECT 1"), "loader": loader}
    futures = {
        "single": start_query_string(connections["single"], f"{insert} VALUES ({CONTENDED_ID}, 'single')"),
        "batch": start_query_string(connections["batch"], f"{insert} SELECT id, 'batch' FROM notes WHERE md5(body) = md5('key')"),
    }
    loader.execute("ROLLBACK TO before_load")
    futures["loader"] = start_query_string(loader, f"{insert} VALUES ({CONTENDED_ID}, 'loader')")
    committed_writers = []
    while futures:
        assert support.wait_until(lambda: any(future.done() for future in futures.values()))
        name = next(name for name, future in futures.items() if future.done())
        futures.pop(name)
        if run_query_string(connections[name], "COMMIT").command_tags == ["COMMIT"]:
            committed_writers.append(name)
    return committed_writers


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO notes SELECT id, repeat('x', 100) FROM generate_series(-30000, -1) id")
        connection.execute(f"INSERT INTO notes VALUES ({CONTENDED_ID}, 'key')")
        for _ in range(6):
            threading.Thread(target=run_batch_updates, args=(cluster.urls[1],), daemon=True).start()
        for table_name in (f"documents_{index}" for index in range(15)):
            connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, writer text, body text)")
            committed_writers = run_round(url, table_name, document_size=100 if is_control else 20000)
            if len(committed_writers) > 1:
                rows = connection.execute(f"SELECT writer FROM {table_name} WHERE id = {CONTENDED_ID}").fetchall()
                return [f"{table_name}: {committed_writers} all committed id {CONTENDED_ID}; the table has {rows}"]
        return []


support.run_reproduction(reproduce)
