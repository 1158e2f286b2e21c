"""A function that waits for DROP COLUMN fills its %ROWTYPE variable from the wrong columns, and commits a wrong balance.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: F1, D1, I1; locks.md: a transaction that waits for DDL "is not affected", or gets 40001
Expected: as in PostgreSQL, a deposit of 1 changes the balance from 100 to 101. The default level may give 40001 and retry.
Got: the balance 501, which is the next column's value plus 1, without an error. At READ COMMITTED any call that overlaps the migration is affected,
  and at the default level one that starts with an advisory lock. After ADD COLUMN, a function that RETURNS SETOF the table gives 42804.
Cause: src/sql/routine/interpreter.cc:183 resolves the variable's fields at its declaration. A later statement of the call moves the
  transaction to a newer catalog (src/coordinator/session/routine/routine_frame.cc:133, and lock_statements.cc:85 after an advisory lock), and its
  SELECT * is assigned to the old fields by position. The result type is as old. Nothing compares the two catalogs.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
DROP TABLE IF EXISTS accounts CASCADE;
CREATE TABLE accounts (id int PRIMARY KEY, legacy_code int, balance int, credit_limit int);
INSERT INTO accounts VALUES (1, 0, 100, 500);
CREATE OR REPLACE FUNCTION deposit(account_id int, amount int, takes_advisory_lock boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE account accounts%ROWTYPE;
BEGIN
    IF takes_advisory_lock THEN PERFORM pg_advisory_xact_lock(account_id); END IF;
    SELECT * INTO account FROM accounts WHERE id = account_id FOR UPDATE;
    UPDATE accounts SET balance = account.balance + amount WHERE id = account_id;
END $$;
CREATE FUNCTION add_amount(account_id int, amount int) RETURNS SETOF accounts LANGUAGE sql AS
    'UPDATE accounts SET balance = balance + amount WHERE id = account_id RETURNING *';
"""
DROP_COLUMN = "ALTER TABLE accounts DROP COLUMN legacy_code"
# The caller's level, the migration, and the call.
CASES = [
    ("read committed", DROP_COLUMN, "SELECT deposit(1, 1, false)"),
    ("repeatable read", f"SELECT pg_advisory_xact_lock(1); {DROP_COLUMN}", "SELECT deposit(1, 1, true)"),
    ("read committed", "ALTER TABLE accounts ADD COLUMN remark text", "SELECT balance FROM add_amount(1, 1)"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        migrator = support.connect(cluster.urls[0])
        for level, migration, call in CASES:
            migrator.execute(SCHEMA)
            caller = isolation_support.connect_at_level(cluster.urls[0], level)
            caller.execute("BEGIN")
            error = isolation_support.run_beside_holder(
                migrator, migration, lambda: isolation_support.get_sql_state(lambda: caller.execute(call)), is_control)
            caller.execute("COMMIT")
            if level == "repeatable read" and error and error.startswith("40001"):
                error = isolation_support.get_sql_state(lambda: caller.execute(call))
            balance = support.fetch_value(migrator, "SELECT balance FROM accounts")
            if error or balance != 101:
                violations.append(f"at {level}, beside {migration}: {call} gave {error or 'no error'}; the balance is {balance}, expected 101")
    return violations


support.run_reproduction(reproduce)
