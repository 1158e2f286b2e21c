"""The dropped error of a stable call in a condition is not rolled back: half of a function's writes commit, and its SET clause stays in effect.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: F4 (SET matches PostgreSQL); functions.md: functions run "in the caller's transaction", so an exception rolls their writes back
Expected: as in PostgreSQL, the query fails or never calls the function. The balances and the search_path are unchanged.
Got: the query succeeds. It commits a debit without its credit; or the next INSERT writes to a table of the function's search_path.
Cause: PlanInitialSubquery() (plan_builder.cc:272) takes a stable call for one without side effects, so RunInitialSteps() (execution.cc:221)
  defers its error until a row needs the value. No row does, and nothing undoes the call: neither the writes of a volatile function that
  it has called, nor its settings, which RunWithSettings() (routine_call.cc:45) leaves to the rollback. The call needs a savepoint.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 100);
CREATE TABLE reports (id int PRIMARY KEY, account_id int);
CREATE FUNCTION charge_fee(payer_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance - 10 WHERE id = payer_id;
    UPDATE accounts SET balance = balance + 10 WHERE id = 0;
    IF NOT FOUND THEN RAISE 'the fee account does not exist'; END IF;
    RETURN payer_id;
END $$;
CREATE FUNCTION get_charged_account() RETURNS int {volatility} LANGUAGE sql AS 'SELECT charge_fee(1)';

CREATE SCHEMA auth;
CREATE TABLE auth.events (id int);
CREATE TABLE events (id int);
CREATE FUNCTION get_current_account() RETURNS int {volatility} SET search_path = auth LANGUAGE sql
AS $$ SELECT current_setting('app.account_id')::int $$;
"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA.format(volatility="VOLATILE" if is_control else "STABLE"))
        with contextlib.suppress(psycopg.errors.RaiseException):
            connection.execute("SELECT * FROM reports WHERE account_id = get_charged_account()")
        with contextlib.suppress(psycopg.errors.UndefinedObject), connection.transaction():
            connection.execute("SELECT * FROM reports WHERE account_id = get_current_account()")
            connection.execute("INSERT INTO events VALUES (1)")
        violations = []
        if (total := support.fetch_value(connection, "SELECT sum(balance) FROM accounts")) != 100:
            violations.append(f"the balances sum to {total} instead of 100")
        if support.fetch_value(connection, "SELECT count(*) FROM auth.events") != 0:
            violations.append("INSERT INTO events has written to auth.events instead of public.events")
        return violations


support.run_reproduction(reproduce)
