"""Transfers with two hot accounts that end with an INSERT into a ledger with a bigserial ID deadlock each other, so about 100 commit each second.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G16; "Otherwise the row stays locked for a few round trips per payment" (docs/clients.md), which allows thousands a second on 10 rows
Expected: all transactions update their rows in the same order, so none deadlocks, and the rate is at least a tenth of that with an ID from the client.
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


def reproduce(is_control):
    make_transfer = functools.partial(stress_load_support.make_transfer, credits_shared_account=not is_control)
    with stress_load_support.open_connections(CLIENT_COUNT) as connections:
        connections[0].execute("CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint)")
        load = stress_load_support.TransferLoad(connections, lambda: f"{make_transfer()}; INSERT INTO entries VALUES ({-random.getrandbits(62)}, 2)")
        baseline_rate = load.measure_commit_rate(4)
        load.make_query = lambda: f"{make_transfer()}; INSERT INTO entries (amount) VALUES (2)"
        load.measure_commit_rate(3)
        rate = load.measure_commit_rate(6)
        summary = f"{rate:.0f} commits/s with a bigserial ID, against {baseline_rate:.0f} with an ID from the client"
        print(summary)
        return [summary] if rate < baseline_rate / 10 else []


support.run_reproduction(reproduce)
