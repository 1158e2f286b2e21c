"""After its membership has been revoked, a role's open transaction still reads a table's values, from the errors of an upsert or a constraint.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: S19, S9 (a constraint violation shows the row only to a role that may select from its table)
Expected: as in PostgreSQL at REPEATABLE READ, no error has a stored value. SELECT gets 42501 in the same transaction, which has not read the table.
Got: the message of the upsert's cast, and the detail of the check violation, have the card number.
Cause: CheckLatestPrivileges() in src/coordinator/session/query/query_execution.cc:150 skips a write without a result or a scan, although
  ON CONFLICT DO UPDATE reads the existing row. RevealRowDetail() in src/coordinator/session/state/session_state.cc:197 uses only the
  snapshot's catalog. snapshard_shard_rows still counts the table too, because CountRows() in views/operator_views.cc omits that check.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import support
from ddl_support import execute_each, open_sessions

CARD_NUMBER = "4000-0000-0000-0002"
STATEMENTS = [
    "SELECT number FROM cards",
    "INSERT INTO cards VALUES (1) ON CONFLICT (id) DO UPDATE SET daily_limit = cards.number::int",
    "UPDATE cards SET daily_limit = -1",
]


def check_statements(administrator, agent, is_control):
    violations = []
    execute_each(administrator, "CREATE ROLE readers", "CREATE ROLE agent IN ROLE readers",
                 "CREATE TABLE cards (id int PRIMARY KEY, number text, daily_limit int CHECK (daily_limit >= 0))",
                 f"INSERT INTO cards VALUES (1, '{CARD_NUMBER}', 0)", "GRANT SELECT ON cards TO readers", "GRANT INSERT, UPDATE ON cards TO agent")
    agent.execute("SET ROLE agent")
    steps = [(agent, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1", "SAVEPOINT attempt"), (administrator, "REVOKE readers FROM agent")]
    for step in reversed(steps) if is_control else steps:
        execute_each(*step)
    time.sleep(1)  # The agent's coordinator receives the change.
    for statement in STATEMENTS:
        try:
            violations.append(f"{statement} gave {agent.execute(statement).statusmessage}; expected an error")
        except psycopg.Error as error:
            if CARD_NUMBER in str(error):
                violations.append(f"{statement} has disclosed the card number: {' '.join(str(error).split())}")
        agent.execute("ROLLBACK TO attempt")
    return violations


def reproduce(is_control):
    with open_sessions() as (_, administrator, agent):
        return check_statements(administrator, agent, is_control)


support.run_reproduction(reproduce)
