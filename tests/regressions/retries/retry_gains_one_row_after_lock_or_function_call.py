"""An update of many busy rows takes one attempt for each, with a function call per row, after pg_advisory_lock(), or in a deferred trigger.

Severity: promise (starvation)
Trigger: plain use
Promise: G21; docs/architecture.md: "An UPDATE of a whole table therefore finishes beside traffic"
Expected: a number of attempts that does not depend on the number of changed rows, as for a plain UPDATE (the control).
Got: one attempt for each row that another client changes meanwhile.
Cause: TransactionBlock::FixSnapshot() fails the attempt at a function's first query after a changed row. AcquireSessionLock() and a commit with
deferred work call MakeInteractive(), after which the attempt fails at its first changed row.
"""

import commit_support
import support

ROW_COUNT = 12
MAX_ATTEMPT_COUNT = 5
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT}), 100;
CREATE FUNCTION credit_account(account_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; END $$;
CREATE FUNCTION credit_accounts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = balance + 1; RETURN NEW; END $$;
CREATE TABLE credits (id int);
CREATE CONSTRAINT TRIGGER credit AFTER INSERT ON credits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION credit_accounts();
CREATE SEQUENCE attempts;
"""
UPDATE = "UPDATE accounts SET balance = balance + 1"
STATEMENTS = ["SELECT credit_account(id) FROM accounts", f"SELECT pg_advisory_lock(1); {UPDATE}", "INSERT INTO credits VALUES (1)"]


def commit_awaited_holder(observer, holders, response):
    """Commits and removes the connection of holders, by process ID, for which a transaction waits. Returns whether the Future response is done."""
    for (process_id,) in observer.execute("SELECT holder_pid FROM snapshard_lock_waits").fetchall():
        if process_id in holders:
            holders.pop(process_id).execute("COMMIT")
    return response.done()


def check_statement(url, statement):
    observer = support.connect(url)
    observer.execute("SELECT setval('attempts', 1, false)")
    connections = [commit_support.open_transaction(url, f"{UPDATE} WHERE id = {account_id}") for account_id in range(1, ROW_COUNT + 1)]
    holders = {connection.info.backend_pid: connection for connection in connections}
    response = commit_support.start_query_string(support.connect(url), f"SELECT nextval('attempts'); {statement}", delay_s=0)
    if not support.wait_until(lambda: commit_awaited_holder(observer, holders, response), timeout_s=50):
        raise RuntimeError(f"{statement} has not ended")
    attempt_count = support.fetch_value(observer, "SELECT last_value FROM attempts")
    for holder in holders.values():
        holder.execute("ROLLBACK")
    if response.result().sqlstate is None and attempt_count <= MAX_ATTEMPT_COUNT:
        return []
    return [f"{statement} took {attempt_count} attempts beside {ROW_COUNT} commits, with the SQLSTATE {response.result().sqlstate}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(SCHEMA)
        return [violation for statement in ([UPDATE] if is_control else STATEMENTS) for violation in check_statement(cluster.urls[0], statement)]


support.run_reproduction(reproduce)
