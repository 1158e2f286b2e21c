"""A report that calls set_config() for each tenant gives every tenant the last tenant's total, if a stable function reads that setting.

Severity: wrong
Trigger: rare use
Promise: Q1, F1: supported statements give PostgreSQL's rows.
Expected: each row's function reads the setting of its own row, as in PostgreSQL, and as a direct current_setting() does.
Got: with set_config() in LATERAL or WHERE, each call of the stable function reads the value that the batch's last row has set.
Cause: HasDependentCalls() in src/sql/planner/volatility.cc pairs set_config() only with built-in readers of settings. A stable routine can read them
  too, so `runs_row_by_row` stays false.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions
from sql_support import execute_statement

SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, tenant int, amount int);
    INSERT INTO payments VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30);
    CREATE FUNCTION get_tenant_total() RETURNS bigint LANGUAGE sql {volatility}
        AS 'SELECT sum(amount) FROM payments WHERE tenant = current_setting(''app.tenant'')::int'"""
STATEMENTS = [
    "SELECT id, get_tenant_total() FROM generate_series(1, 3) id, LATERAL set_config('app.tenant', id::text, true)",
    "SELECT id, get_tenant_total() FROM generate_series(1, 3) id WHERE set_config('app.tenant', id::text, true) IS NOT NULL",
]
EXPECTED_ROWS = ["1|10", "2|20", "3|30"]


def reproduce(is_control):
    with open_sessions(1) as (_, session):
        session.execute(SCHEMA.format(volatility="VOLATILE" if is_control else "STABLE"))
        return [f"{statement} gave {result}; expected {EXPECTED_ROWS}" for statement in STATEMENTS
                if (result := execute_statement(session, statement)) != EXPECTED_ROWS]


support.run_reproduction(reproduce)
