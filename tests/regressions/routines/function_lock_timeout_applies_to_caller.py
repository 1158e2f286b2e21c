"""The lock_timeout of a function's SET clause stays in force for the rest of its calling statement.

Severity: promise
Trigger: plain use
Promise: F4 and C10
Expected: as in PostgreSQL, the session's lock_timeout applies again once the function or the trigger has returned.
Got: a statement of a session without a lock_timeout fails with 55P03. After a function with `SET lock_timeout = 0`, the session's lock_timeout ends no wait.
Cause: each query of the function calls ConfigureLockWaits(), which copies the value to the transaction. The end of the call restores only the variable.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import support
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE counters (id int PRIMARY KEY, value int);
CREATE TABLE entries (account_id int REFERENCES accounts);
INSERT INTO accounts VALUES (1, 0);
INSERT INTO counters VALUES (1, 0);
CREATE FUNCTION count_entry() RETURNS trigger LANGUAGE plpgsql {short_timeout} AS 'BEGIN UPDATE counters SET value = value + 1 WHERE id = 1; RETURN NEW; END';
CREATE TRIGGER count_entry BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION count_entry();
CREATE FUNCTION get_next_value() RETURNS int LANGUAGE sql {no_timeout} AS 'UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value';
"""
# The session's lock_timeout, the statement, its expected result, and the maximum time for which the account stays locked.
CASES = [(0, "INSERT INTO entries VALUES (1)", "INSERT 0 1", 2),
         (100, "UPDATE accounts SET balance = get_next_value() WHERE id = 1", "ERROR 55P03", 10)]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, client = (support.connect(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA.format(short_timeout="" if is_control else "SET lock_timeout = 100", no_timeout="" if is_control else "SET lock_timeout = 0"))
        for lock_timeout_ms, statement, expected, hold_time_s in CASES:
            client.execute(f"SET lock_timeout = {lock_timeout_ms}")
            holder.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
            result = executor.submit(execute_statement, client, statement)
            wait([result], hold_time_s)
            holder.execute("ROLLBACK")
            if result.result(60) != expected:
                violations.append(f"with lock_timeout = {lock_timeout_ms}, {statement} gave {result.result()}; expected {expected}")
    return violations


support.run_reproduction(reproduce)
