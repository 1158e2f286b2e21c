"""At READ COMMITTED, a statement that waits for a migration gets the migrated row but the replaced trigger function or view, and stores a mixture.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: I1: a statement sees all or none of every other transaction, also after a wait. "That includes DDL." (docs/read-committed.md)
Expected: The migration changes prices from dollars to cents, and replaces the trigger function and the view that add 1 dollar. So each
    statement gives 10100 cents, as under snapshot isolation and in PostgreSQL 15.
Got: 10001: the old definition was applied to the new row.
Cause: src/coordinator/transaction/read_committed_statement.cc:60: FinishRun() accepts a run that has read a newer version, and compares
    the catalogs only under a cached snapshot or after an error. Otherwise it relies on table locks, but CREATE OR REPLACE of a function
    or a view excludes no such statement, and the commit depends on neither definition.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import time

import support

DEFINITIONS = """CREATE OR REPLACE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := NEW.price + {0}; RETURN NEW; END';
    CREATE OR REPLACE VIEW express_orders AS SELECT id, price + {0} AS price FROM orders"""
STATEMENTS = ["UPDATE orders SET is_express = true WHERE id = 1 RETURNING price", "SELECT price FROM express_orders WHERE id = 1 FOR UPDATE"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        migrator, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        migrator.execute(f"""CREATE TABLE orders (id int PRIMARY KEY, price int, is_express bool); INSERT INTO orders VALUES (1); {DEFINITIONS.format(1)};
                             CREATE TRIGGER fee BEFORE UPDATE OF is_express ON orders FOR EACH ROW EXECUTE FUNCTION add_fee()""")
        for text in STATEMENTS:
            migrator.execute(f"{DEFINITIONS.format(1)}; UPDATE orders SET price = 100")
            migrator.execute(f"BEGIN; {DEFINITIONS.format(100)}; UPDATE orders SET price = price * 100")
            if not is_control:  # The control is one autocommit statement under snapshot isolation.
                writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            with concurrent.futures.ThreadPoolExecutor() as executor:
                result = executor.submit(support.fetch_value, writer, text)
                time.sleep(0.5)
                migrator.execute("COMMIT")
                price = result.result()
            writer.execute("COMMIT")
            if price != 10100:
                violations.append(f"{text} committed with the price {price}, expected 10100")
    return violations


support.run_reproduction(reproduce)
