"""A server-side retry runs setval() a second time, so other sessions draw the same sequence value twice.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G16, D15
Expected: The client sent setval() once, and moved the sequence forward. It takes effect once, and the two invoices get different numbers.
Got: Both committed invoices have the number 1001, and no statement fails.
Cause: src/sql/catalog/catalog_functions.cc:171-176 changes the counter outside the transaction, and does not call
    SessionState::PreventRetry(). The retry (src/coordinator/session/protocol/session.cc:219-223) moves the counter back.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import time

import support

NEW_PERIOD = """BEGIN; SELECT setval('invoice_numbers', 1000);
                UPDATE periods SET first_number = 1001 WHERE name = 'current'; COMMIT"""


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, competitor, writer = (support.connect(cluster.urls[index % 2]) for index in range(3))
        client.execute("CREATE SEQUENCE invoice_numbers; CREATE TABLE invoices (number bigint DEFAULT nextval('invoice_numbers'))")
        client.execute("CREATE TABLE periods (name text, first_number int); INSERT INTO periods VALUES ('current', 1)")
        competitor.execute("BEGIN; UPDATE periods SET first_number = first_number")
        transaction = concurrent.futures.ThreadPoolExecutor().submit(client.execute, NEW_PERIOD)
        time.sleep(2)
        writer.execute("INSERT INTO invoices DEFAULT VALUES")
        competitor.execute("ROLLBACK" if is_control else "COMMIT")  # Only a commit causes a conflict and a retry.
        print("error of the transaction:", transaction.exception(timeout=30))
        writer.execute("INSERT INTO invoices DEFAULT VALUES")
        numbers = support.fetch_value(writer, "SELECT array_agg(number) FROM invoices")
        return [] if len(set(numbers)) == 2 else [f"the invoices have the numbers {numbers}"]


support.run_reproduction(reproduce)
