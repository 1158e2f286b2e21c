"""At READ COMMITTED, a trigger with the usual "UPDATE, else INSERT, retry on unique_violation" loop never ends if two sessions create one row.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: F6, I2; docs/read-committed.md: a statement whose lock holder has committed "finishes, is undone, and runs again under a new snapshot"
Expected: as in PostgreSQL, whose manual recommends this loop for summary tables, both insertions succeed and the total is 12.
Got: the second INSERT loops on its coordinator and the data group until statement_timeout (none by default), and holds its locks meanwhile.
  The same loop in a function that SELECT calls ends, and so does the trigger in a whole transaction at the default level.
Cause: src/coordinator/session/routine/routine_frame.cc:133 keeps the run's snapshot for the trigger's queries, and :363 lets the handler run
  because "the validation of the enclosing run covers the error". But src/coordinator/session/state/statement_snapshots.cc:75 validates a run
  only after it has ended. Under the old snapshot, each UPDATE misses the new row and each INSERT finds it, so the run never ends.
  Any function that a write or a locking query calls has the same problem, as in the second case.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import sql_support
import support

SCHEMA = """
CREATE TABLE totals (account int PRIMARY KEY, amount int);
CREATE TABLE entries (id int PRIMARY KEY, account int, amount int);
CREATE TABLE receipts (id int PRIMARY KEY, amount int);
CREATE FUNCTION add_to_total(target int, delta int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        UPDATE totals SET amount = amount + delta WHERE account = target;
        EXIT WHEN FOUND;
        BEGIN
            INSERT INTO totals VALUES (target, delta);
            EXIT;
        EXCEPTION WHEN unique_violation THEN NULL;
        END;
    END LOOP;
    RETURN delta;
END $$;
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM add_to_total(NEW.account, NEW.amount); RETURN NULL; END $$;
CREATE TRIGGER post_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry();
"""
STATEMENTS = ["INSERT INTO entries VALUES ({id}, {account}, {amount})",
              "INSERT INTO receipts VALUES ({id}, add_to_total({account}, {amount}))"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        first_writer, second_writer = (support.connect(cluster.urls[0]) for _ in range(2))
        first_writer.execute(SCHEMA)
        for connection in first_writer, second_writer:
            connection.execute("SET default_transaction_isolation = 'read committed'; SET statement_timeout = '8s'")
        for account, template in enumerate(STATEMENTS):
            first_writer.execute("BEGIN")
            first_writer.execute(template.format(id=1, account=account, amount=5))
            if is_control:
                first_writer.execute("COMMIT")
            statement = template.format(id=2, account=account, amount=7)
            future = executor.submit(sql_support.execute_statement, second_writer, statement)
            time.sleep(1)
            first_writer.execute("COMMIT")
            result = future.result(timeout=30)
            total = support.fetch_value(first_writer, "SELECT amount FROM totals WHERE account = %s", [account])
            if (result, total) != ("INSERT 0 1", 12):
                violations.append(f"{statement}: expected INSERT 0 1 and a total of 12, got {result} and {total}")
    return violations


support.run_reproduction(reproduce)
