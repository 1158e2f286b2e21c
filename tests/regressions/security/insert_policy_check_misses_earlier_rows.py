"""One INSERT of several rows exceeds the quota of a policy's WITH CHECK, because the policy's function does not see the statement's earlier rows.

Severity: security
Trigger: plain use
Promise: F11, Q1: row-level security enforces its policies.
Expected: 42501 at the third row, as in PostgreSQL. The same function in a default or a BEFORE trigger does see the earlier rows.
Got: INSERT with VALUES, SELECT or ON CONFLICT, and MERGE, store any number of rows under a policy that allows two.
Cause: HasDependentCalls() in src/sql/planner/volatility.cc visits only the expressions of the plan's nodes, not the target's `insertion_check` and
  `update_check`. So `runs_row_by_row` stays false, and the filter checks a whole batch before its first row is written.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions
from sql_support import execute_statement

SCHEMA = """
    CREATE ROLE alice;
    CREATE TABLE cards (id int PRIMARY KEY);
    CREATE FUNCTION count_cards() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM cards';
    ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
    CREATE POLICY quota ON cards USING (true) WITH CHECK (count_cards() < 2);
    GRANT ALL ON cards TO alice;
    SET ROLE alice"""
STATEMENTS = [
    "INSERT INTO cards VALUES (1), (2), (3)",
    "INSERT INTO cards SELECT generate_series(1, 100)",
    "INSERT INTO cards VALUES (1), (2), (3) ON CONFLICT DO NOTHING",
    "MERGE INTO cards USING generate_series(1, 3) number ON id = number WHEN NOT MATCHED THEN INSERT VALUES (number)",
]
CONTROL_STATEMENTS = ["INSERT INTO cards VALUES (1); INSERT INTO cards VALUES (2); INSERT INTO cards VALUES (3)"]


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (_, session):
        session.execute(SCHEMA)
        for statement in CONTROL_STATEMENTS if is_control else STATEMENTS:
            session.execute("BEGIN")
            if (result := execute_statement(session, statement)) != "ERROR 42501":
                violations.append(f"with a quota of 2 rows, {statement} gave {result}; expected ERROR 42501")
            session.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
