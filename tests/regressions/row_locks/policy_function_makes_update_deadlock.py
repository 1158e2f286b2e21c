"""If a policy calls a function, an UPDATE that assigns a unique column its own value blocks foreign key checks, so two writers of one parent deadlock.

Severity: promise
Trigger: plain use
Promise: Q1 and G24
Expected: as in PostgreSQL, and as with a policy without a function, an update that changes no key does not conflict with FOR KEY SHARE.
Got: it waits for every open transaction that has inserted a referencing row. If both then update the parent, one gets 40P01.
Cause: BuildOldRowChange() calls AddOldRowLock() if ChecksPolicyBeforeWrite(). That lock had the mode kUpdate if the statement assigned
  a referenceable column (MayRemoveKey()), while the write itself compares the values.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SCHEMA = """
CREATE ROLE app;
CREATE TABLE customers (id int PRIMARY KEY, tenant int, email text UNIQUE, order_count int);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
INSERT INTO customers VALUES (1, 7, 'a@example.com', 0);
CREATE FUNCTION get_tenant() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 7; END';
ALTER TABLE customers ENABLE ROW LEVEL SECURITY;
CREATE POLICY tenant ON customers USING (tenant = {tenant});
GRANT ALL ON customers, orders TO app;
"""
# Many object mappers assign all columns.
UPDATE = "UPDATE customers SET email = 'a@example.com', order_count = order_count + 1 WHERE id = 1"


def update_and_commit(connection, statement=UPDATE):
    result = execute_statement(connection, statement)
    connection.execute("COMMIT")
    return result


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster, ThreadPoolExecutor(2) as executor:
        writers = [isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2)]
        writers[0].execute(SCHEMA.format(tenant="7" if is_control else "get_tenant()"))
        for order_id, writer in enumerate(writers):
            writer.execute("SET ROLE app")
            writer.execute(f"BEGIN; INSERT INTO orders VALUES ({order_id}, 1)")
        results = list(executor.map(update_and_commit, writers, timeout=60))
        # An update that does change the key waits for the holder without blocking that holder's update.
        writers[0].execute("BEGIN; INSERT INTO orders VALUES (2, 1)")
        writers[1].execute("BEGIN")
        key_change = executor.submit(update_and_commit, writers[1], "UPDATE customers SET email = 'b@example.com' WHERE id = 1")
        time.sleep(0.5)
        assert not key_change.done(), "the update of the key did not wait for the referencing transaction"
        results += [update_and_commit(writers[0]), key_change.result(60)]
    return [] if results == ["UPDATE 1"] * 4 else [f"the updates gave {results}; expected UPDATE 1 for all"]


support.run_reproduction(reproduce)
