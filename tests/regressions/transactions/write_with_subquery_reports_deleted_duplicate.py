"""Writes that read another table get 23505 for a unique index entry that their lock's previous holder has deleted.

Severity: wrong
Trigger: plain use
Promise: P2, G9, G19
Expected: each write follows an UPDATE that waits for the transaction that deletes the duplicate, so it succeeds.
Got: 23505 in the first case. The other cases cover the neighbouring plans, and pass on 5a984fe.
Cause: as in transactions/insert_select_reports_deleted_duplicate.py. With --control, the deletion commits before the UPDATE starts.
"""

import time

import support
from commit_support import create_accounts, open_transaction, start_query_string

INSERTION = "INSERT INTO holds SELECT id, 2, 7 FROM customers WHERE id = {key}"
LOCAL_INDEX = "PRIMARY KEY (id, line), CONSTRAINT code_key UNIQUE (id, code)"
TEST_CASES = [
    (LOCAL_INDEX, INSERTION),
    ("CONSTRAINT code_key UNIQUE (id, code)", INSERTION),
    ("PRIMARY KEY (id, line), CONSTRAINT code_key UNIQUE (code)", INSERTION),
    (LOCAL_INDEX, f"{INSERTION} ON CONFLICT (id, line) DO NOTHING"),
    (LOCAL_INDEX, f"{INSERTION} ON CONFLICT (id, code) DO NOTHING"),
    (LOCAL_INDEX, f"{INSERTION} ON CONFLICT (id, code) DO UPDATE SET line = 9"),
    (f"{LOCAL_INDEX}, FOREIGN KEY (id) REFERENCES customers", INSERTION),
    (LOCAL_INDEX, "INSERT INTO holds VALUES ({key}, 2, 8); "
                  "UPDATE holds h SET code = 7 FROM customers c WHERE c.id = h.id AND h.id = {key} AND line = 2"),
]


def reproduce(is_control):
    failures = []
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        account_id, hold_id = (ids[0] for ids in create_accounts(client))  # On different groups.
        client.execute(f"CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES ({hold_id})")
        update = f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id}"
        for constraints, write in TEST_CASES:
            client.execute(f"CREATE TABLE holds (id int, line int, code int, {constraints}); INSERT INTO holds VALUES ({hold_id}, 1, 7)")
            time.sleep(1)  # A table counts as rarely used 250 ms after its last write.
            holder = open_transaction(cluster.urls[1], f"{update}; SELECT FROM holds FOR UPDATE")
            # Locks the index entry without writing it.
            holder.execute(f"INSERT INTO holds VALUES ({hold_id}, 3, 7) ON CONFLICT ON CONSTRAINT code_key "
                           "DO UPDATE SET line = 3 WHERE false")
            if is_control:
                holder.execute("DELETE FROM holds; COMMIT")
            writer = support.connect(cluster.urls[0])
            future = start_query_string(writer, f"BEGIN; {update}; {write.format(key=hold_id)}; COMMIT", delay_s=1)
            if not is_control:
                holder.execute("DELETE FROM holds; COMMIT")
            sqlstate = future.result().sqlstate
            writer.close()
            rows = client.execute("SELECT line, code FROM holds").fetchall()
            if sqlstate is not None or rows != [(2, 7)]:
                failures.append(f"with {constraints}, {write!r} got SQLSTATE {sqlstate} and left the rows {rows}")
            client.execute("DROP TABLE holds")
    return failures


support.run_reproduction(reproduce)
