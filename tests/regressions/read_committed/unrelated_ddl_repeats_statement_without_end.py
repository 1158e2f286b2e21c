"""At READ COMMITTED, a write whose trigger updates a busy row runs again without end, if any unrelated DDL commits during each run.

Severity: hang
Trigger: plain use
Promise: I3; docs/read-committed.md: a statement that runs again "keeps its row locks, so no row makes it run again twice"
Expected: the INSERT ends after at most a few runs. The DDL, a REFRESH of another materialized view, changes nothing that it uses.
Got: one further run for each REFRESH, without a limit. So an import that takes longer than the interval between two such statements never ends.
Cause: ReadCommittedStatement::FinishRun() (src/coordinator/transaction/read_committed_statement.cc) chooses kRepeatWithoutLocks if a run has used
a routine, has met a newer row version, and HasCatalogChanged() for any object. The next run has lost its lock, so it meets a newer version again.
Control: no REFRESH.
"""

import commit_support
import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts VALUES (1, 0);
CREATE TABLE entries (id bigserial PRIMARY KEY, account_id int, amount bigint);
CREATE FUNCTION add_to_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id;
    RETURN NULL;
END $$;
CREATE TRIGGER add_to_balance AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_to_balance();
CREATE MATERIALIZED VIEW unrelated AS SELECT 1 AS value;
"""
INSERTION = "INSERT INTO entries (account_id, amount) VALUES (1, 10)"
DEPOSIT = "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1"
MAX_RUN_COUNT = 12


def wait_for_waiters(connection, waiter_count, insertion):
    """Returns once waiter_count transactions wait for a row, or the Future insertion is done."""
    query = "SELECT count(DISTINCT waiter_xid) FROM snapshard_lock_waits"
    if not support.wait_until(lambda: insertion.done() or support.fetch_value(connection, query) == waiter_count):
        raise RuntimeError(f"{query} did not reach waiter_count={waiter_count}")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        observer = support.connect(cluster.urls[0])
        observer.execute(SCHEMA)
        writer, holder, next_holder = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(3))
        holder.execute(DEPOSIT)
        writer.execute("BEGIN")
        insertion = commit_support.start_query_string(writer, INSERTION, delay_s=0)
        for _ in range(MAX_RUN_COUNT):
            wait_for_waiters(observer, 1, insertion)
            next_deposit = commit_support.start_query_string(next_holder, DEPOSIT, delay_s=0)
            wait_for_waiters(observer, 2, insertion)
            if not is_control:
                observer.execute("REFRESH MATERIALIZED VIEW unrelated")
            holder.execute("COMMIT")
            # The next holder gets the row only if the insertion has released it.
            if not support.wait_until(lambda: insertion.done() or next_deposit.done()):
                raise RuntimeError("neither the insertion nor the next deposit has got the row")
            if insertion.done():
                response = insertion.result()
                return [] if response.sqlstate is None else [f"{INSERTION} gave {response.message}; expected success"]
            holder, next_holder = next_holder, holder
        return [f"{INSERTION} has released its row {MAX_RUN_COUNT} times, once for each unrelated REFRESH, and has not ended"]


support.run_reproduction(reproduce)
