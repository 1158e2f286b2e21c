"""Transfers with two hot accounts that end with an INSERT into a ledger with a bigserial ID deadlock each other, so about 100 commit each second.

Severity: hang
Trigger: plain use
Promise: G16; "Otherwise the row stays locked for a few round trips per payment" (docs/clients.md), which allows thousands a second on 10 rows
Expected: all transactions update their rows in the same order, so none deadlocks, each runs at most three times, and plain transfers then run once again.
Got: about 100 instead of 6,000 commits/s with 600 clients, 50 deadlocks and 900 retries a second (data_deadlocks_total, coordinator_retries_total).
  With one hot account in each transfer there is no collapse. A final NOTIFY or a deferred trigger instead of nextval() has the same effect.
  With a NOTIFY in only 10% of the transfers of 1,500 clients, the rate fell to 70 to 240 commits/s, and was no higher 10 s after the last one was sent.
Cause: nextval() waits for the results of the updates, so they run before the final request, and ResumeOneAtATime()
  (src/coordinator/transaction/contended_requests.cc:128) locks their groups in the order of `contention->level`. That the cycles come from this order is a guess:
  it is the logarithm of a current request rate (src/datanode/contention_estimator.cc:16), so two transactions can lock two groups in opposite orders. Each cycle stops all queues behind it
  until a probe finds it, as in read_before_fee_transfer_stops_commits.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import functools
import random

import stress_load_support
import support

CLIENT_COUNT = 600
MAX_RETRIES_PER_COMMIT = 2  # For a lock inversion and a revoked claim.
SCHEMA = """
    CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint);
    CREATE TABLE checked_entries (id bigint PRIMARY KEY);
    CREATE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER check_entry AFTER INSERT ON checked_entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_entry()"""
LAST_STATEMENTS = {
    "bigserial": lambda: "INSERT INTO entries (amount) VALUES (2)",
    "NOTIFY": lambda: "NOTIFY transfers",
    "deferred trigger": lambda: f"INSERT INTO checked_entries VALUES ({random.getrandbits(62)})",
    "NOTIFY in 10%": lambda: "NOTIFY transfers" if random.random() < 0.1 else "",
}


def reproduce(is_control):
    make_transfer = functools.partial(stress_load_support.make_transfer, credits_shared_account=not is_control)
    with stress_load_support.open_connections(CLIENT_COUNT) as (cluster, connections):
        connections[0].execute(SCHEMA)
        load = stress_load_support.TransferLoad(cluster, connections, make_transfer)
        load.run_phase(4 * CLIENT_COUNT)
        for name, make_last_statement in LAST_STATEMENTS.items():
            load.make_query = lambda: f"{make_transfer()}; {make_last_statement()}"
            if violations := stress_load_support.check_phase(name, load.run_phase(4 * CLIENT_COUNT), MAX_RETRIES_PER_COMMIT):
                return violations
        load.make_query = make_transfer
        if violations := stress_load_support.check_phase("backlog", load.run_phase(4 * CLIENT_COUNT), MAX_RETRIES_PER_COMMIT):
            return violations
        return stress_load_support.check_phase("afterwards", load.run_phase(8 * CLIENT_COUNT), max_retries_per_commit=0.05)


support.run_reproduction(reproduce)
