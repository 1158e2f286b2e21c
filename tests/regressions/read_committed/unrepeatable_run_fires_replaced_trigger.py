"""At READ COMMITTED, a statement that calls setval() fires the old definition of a trigger that the awaited holder of its row has replaced.

Severity: wrong
Trigger: rare use
Promise: I1 and I5
Expected: the new definition, as in PostgreSQL, or the 40001 of a statement that cannot run again. Unrelated DDL causes no error.
Got: the update commits a balance that the new definition refuses.
Cause: a run that cannot be repeated skipped the confirmation of its catalog.
"""

import isolation_support
import support
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0);
CREATE SEQUENCE numbers;
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('numbers', 5); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION audit();
"""
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
# The holder's DDL, and the allowed results of the waiting update.
CASES = [("CREATE TABLE unrelated (id int)", ["UPDATE 1"]),
         ("CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END'", ["ERROR 23514", "ERROR 40001"])]


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        holder, waiter = (isolation_support.connect_at_level(url) for url in cluster.urls)
        holder.execute(SCHEMA)
        for ddl, expected in CASES:
            waiter.execute("BEGIN")
            result = isolation_support.run_beside_holder(holder, f"{UPDATE}; {ddl}", lambda: execute_statement(waiter, UPDATE), is_control)
            waiter.execute("COMMIT")
            if result not in expected:
                violations.append(f"after {ddl}, the update gave {result}; expected one of {expected}")
    return violations


support.run_reproduction(reproduce)
