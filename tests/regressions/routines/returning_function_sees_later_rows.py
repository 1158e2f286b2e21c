"""A volatile function in RETURNING, or in the WHEN of an AFTER trigger, sees the changes of later rows, so a running total is the final total in each row.

Severity: wrong
Trigger: rare use
Promise: Q1, F1, F6: supported statements give PostgreSQL's rows.
Expected: each call sees the rows that the statement has changed so far, as in PostgreSQL, and as it does for an INSERT.
Got: for an UPDATE or a DELETE of several rows, all calls see the state after the last row, and the trigger does not fire.
Cause: `runs_row_by_row` limits only the coordinator's operators to one row (CreateOperator() in src/sql/executor/operator.cc:88). A write
  that runs beside its scan on the data nodes has changed all rows before the first call.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions
from sql_support import execute_statement

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE alerts (account_id int);
    INSERT INTO accounts SELECT id, 10 FROM generate_series(1, 3) id;
    CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(sum(balance), 0) FROM accounts';
    CREATE FUNCTION add_alert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO alerts VALUES (NEW.id); RETURN NULL; END'"""
TRIGGER = "CREATE TRIGGER add_alert AFTER UPDATE ON accounts FOR EACH ROW WHEN (get_total() = 31) EXECUTE FUNCTION add_alert()"
CASES = [
    ("UPDATE accounts SET balance = balance + 1 RETURNING get_total()", ["31", "32", "33"]),
    ("DELETE FROM accounts RETURNING get_total()", ["0", "10", "20"]),
    ("INSERT INTO accounts SELECT id + 3, 1 FROM accounts RETURNING get_total()", ["31", "32", "33"]),
    (f"{TRIGGER}; UPDATE accounts SET balance = balance + 1; SELECT count(*) FROM alerts", ["1"]),
]
CONTROL_CASES = [("INSERT INTO accounts SELECT id, 1 FROM generate_series(4, 6) id RETURNING get_total()", ["31", "32", "33"])]


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (_, session):
        session.execute(SCHEMA)
        for statement, expected in CONTROL_CASES if is_control else CASES:
            session.execute("BEGIN")
            if sorted(result := execute_statement(session, statement)) != expected:
                violations.append(f"{statement} gave {result}; expected {expected}")
            session.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
