"""A variant of function_starves_whole_table_update, in which the holder of the last row also changes the fee that the function has read.

Severity: promise (starvation)
Trigger: plain use
Promise: G21; docs/architecture.md: "An UPDATE of a whole table therefore finishes beside traffic"
Expected: few attempts. Each account pays the new fee once, and no result, handler or later query of a function combines the old fee with a new balance.
Got: one attempt for each row that another client changes meanwhile.
Cause: as in function_starves_whole_table_update.py.
"""

import commit_support
import support

ROW_COUNT = 12
MAX_ATTEMPT_COUNT = 5
NEW_FEE = -5
SCHEMA = f"""
DROP TABLE IF EXISTS accounts, fees, charges; DROP SEQUENCE IF EXISTS attempts, continuations;
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 100;
CREATE TABLE fees (amount bigint);
INSERT INTO fees VALUES (1);
CREATE TABLE charges (id int PRIMARY KEY);
INSERT INTO charges VALUES (1);
CREATE SEQUENCE attempts;
CREATE SEQUENCE continuations;
CREATE OR REPLACE FUNCTION charge_accounts() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    fee bigint := (SELECT amount FROM fees);
BEGIN
    BEGIN
        UPDATE accounts SET balance = balance - fee;
    EXCEPTION WHEN serialization_failure OR OTHERS THEN
        NULL;
    END;
    PERFORM nextval('continuations');
END $$;
"""


def commit_awaited_holder(observer, holders, response, last_balance):
    """Commits and removes the connection of holders, by process ID, for which a transaction waits. Returns whether the Future response is done."""
    for (process_id,) in observer.execute("SELECT holder_pid FROM snapshard_lock_waits").fetchall():
        if process_id in holders:
            account_id, holder = holders.pop(process_id)
            if not holders:
                holder.execute(f"UPDATE fees SET amount = {NEW_FEE}; UPDATE accounts SET balance = {last_balance} WHERE id = {account_id}")
            holder.execute("COMMIT")
    return response.done()


def check_charge(url, statement, level, last_balance):
    """With the old fee, a last_balance of 0 violates the constraint."""
    observer, writer = support.connect(url), support.connect(url)
    observer.execute(SCHEMA)
    holders = {}
    for account_id in range(1, ROW_COUNT + 1):
        holder = commit_support.open_transaction(url, f"UPDATE accounts SET balance = 100 WHERE id = {account_id}")
        holders[holder.info.backend_pid] = account_id, holder
    writer.execute(f"SET default_transaction_isolation = '{level}'")
    response = commit_support.start_query_string(writer, f"SELECT nextval('attempts'); {statement}", delay_s=0)
    if not support.wait_until(lambda: commit_awaited_holder(observer, holders, response, last_balance), timeout_s=50):
        raise RuntimeError("charge_accounts() has not ended")
    attempt_count = support.fetch_value(observer, "SELECT last_value FROM attempts")
    continuation_count = support.fetch_value(observer, "SELECT last_value FROM continuations")
    balances = [balance for (balance,) in observer.execute("SELECT balance FROM accounts ORDER BY 1")]
    expected_balances = [last_balance - NEW_FEE] + [100 - NEW_FEE] * (ROW_COUNT - 1)
    if response.result().sqlstate is None and attempt_count <= MAX_ATTEMPT_COUNT and continuation_count == 1 and balances == expected_balances:
        return []
    return [f"{level}, last_balance {last_balance}: SQLSTATE {response.result().sqlstate} after {attempt_count} attempts, "
            f"of which {continuation_count} continued after the UPDATE; balances {balances}, expected {expected_balances}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        statement = "SELECT charge_accounts()" if is_control else "SELECT charge_accounts() FROM charges"
        return [violation for level in ("repeatable read", "serializable") for last_balance in (0, 50)
                for violation in check_charge(cluster.urls[0], statement, level, last_balance)]


support.run_reproduction(reproduce)
