"""At READ COMMITTED, a function of a locking statement can call a routine's old definition, although it was replaced before that call.

Severity: wrong
Trigger: rare use
Promise: I1 and Q1
Expected: the new definition's result, as in PostgreSQL 15.
Got: the old definition's result.
Cause: the call was evaluated as an expression, under the catalog of the function's previous query.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import support
from sql_support import execute_statement

SLEEP_S = 4
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE FUNCTION check_limit() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
CREATE FUNCTION sleep() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep({SLEEP_S}); END';
CREATE FUNCTION compute_fee() RETURNS int LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep({SLEEP_S}); PERFORM check_limit(); RETURN 1; END $$;
CREATE FUNCTION compute_tax() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM sleep(); RETURN check_limit() + 1; END';
"""
DDL = "CREATE OR REPLACE FUNCTION check_limit() RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END'"
STATEMENTS = ["UPDATE accounts SET balance = compute_fee() WHERE id = 1", "UPDATE accounts SET balance = compute_tax() WHERE id = 2",
              "SELECT compute_fee()"]


def check_statements(ddl_url, url, is_control):
    migrator = support.connect(ddl_url)
    migrator.execute(SCHEMA + DDL if is_control else SCHEMA)
    writers = [isolation_support.connect_at_level(url) for _ in STATEMENTS]
    for writer in writers:
        writer.execute("BEGIN")
        writer.execute("SELECT 1")
    with ThreadPoolExecutor(len(writers)) as executor:
        start_time = time.monotonic()
        results = executor.map(execute_statement, writers, STATEMENTS)
        time.sleep(SLEEP_S - 1)
        migrator.execute(DDL)
        has_ddl_preceded_call = time.monotonic() - start_time < SLEEP_S
        violations = [f"{statement} gave {result}; expected the new definition's 23514" for statement, result in zip(STATEMENTS, results)
                      if has_ddl_preceded_call and result != "ERROR 23514"]
    for writer in writers:
        writer.close()
    migrator.execute("DROP TABLE accounts; DROP FUNCTION check_limit, sleep, compute_fee, compute_tax")
    return violations


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        return [violation for url in cluster.urls for violation in check_statements(cluster.urls[0], url, is_control)]


support.run_reproduction(reproduce)
