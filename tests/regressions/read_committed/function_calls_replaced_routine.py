"""At READ COMMITTED, a function of a locking statement can call a routine's old definition, although it was replaced before that call.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: I1 and Q1
Expected: the new definition's result, as in PostgreSQL 15.
Got: the old definition's result.
Cause: probably that a call whose result is unused shares its statement's run, which has waited for no lock.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SLEEP_S = 4
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0);
CREATE FUNCTION check_limit() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION compute_fee() RETURNS int LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep({SLEEP_S}); PERFORM check_limit(); RETURN 1; END $$;
"""
DDL = "CREATE OR REPLACE FUNCTION check_limit() RETURNS void LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END'"


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        migrator, writer = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        migrator.execute(SCHEMA + DDL if is_control else SCHEMA)
        writer.execute("BEGIN")
        writer.execute("SELECT 1")
        start_time = time.monotonic()
        update = executor.submit(execute_statement, writer, "UPDATE accounts SET balance = compute_fee() WHERE id = 1")
        time.sleep(1)
        migrator.execute(DDL)
        has_ddl_preceded_call = time.monotonic() - start_time < SLEEP_S
        result = update.result(30)
    return [f"the update gave {result}; expected the new definition's 23514"] if has_ddl_preceded_call and result != "ERROR 23514" else []


support.run_reproduction(reproduce)
