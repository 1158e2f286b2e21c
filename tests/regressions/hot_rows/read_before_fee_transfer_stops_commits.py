"""After 2 s in which transfers with fee accounts begin with a SELECT, almost nothing commits for half a minute, without any fault, timeout or disconnect.

Severity: hang
Trigger: plain use
Promise: P5; G16; "Otherwise the row stays locked for a few round trips per payment" (docs/clients.md)
Expected: all transactions update their rows in the same order, so none deadlocks, and the backlog of 2,500 is gone within seconds. It is with one hot row in each.
Got: the rate falls from over 7,000 to under 150 commits/s, for 40 s with 3,000 clients, while the nodes are mostly idle, and some transactions get 40001 after 20 s.
  Even 50 clients that all send the SELECT got 180 instead of 1,350 commits/s. `UPDATE ... WHERE id IN (...)` of the same rows also deadlocks 40 times a second.
Cause: the coordinator sends the updates to their groups together. For an attempt with an unlocked read, ResumePausedRequests()
  (src/coordinator/transaction/contended_requests.cc:203) resumes all contended groups at once with kExclusive, unlike ResumeOneAtATime(). So it locks its two hot
  rows in any order, and waits for one while it holds the other. The cycles (data_deadlocks_total: 30 to 70 a second) stop all queues until a probe finds them,
  and a request that has waited for 0.4 s probes only every 100 ms (src/datanode/deadlock_detector.cc:75).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import functools

import stress_load_support
import support

CLIENT_COUNT = 2500
MAX_RETRIES_PER_COMMIT = 3  # For a lock inversion, an outdated read, and a revoked claim.


def reproduce(is_control):
    make_transfer = functools.partial(stress_load_support.make_transfer, credits_shared_account=not is_control)
    with stress_load_support.open_connections(CLIENT_COUNT) as (cluster, connections):
        load = stress_load_support.TransferLoad(cluster, connections, make_transfer)
        load.run_phase(4 * CLIENT_COUNT)
        load.make_query = lambda: f"SELECT balance FROM accounts WHERE id = {stress_load_support.draw_customer_id()}; {make_transfer()}"
        counts = load.run_phase(CLIENT_COUNT)
        load.make_query = make_transfer
        # The backlog, and the transfers that have queued behind it.
        backlog_counts = load.run_phase(3 * CLIENT_COUNT)
        if violations := stress_load_support.check_phase("with a SELECT", counts + backlog_counts, MAX_RETRIES_PER_COMMIT):
            return violations
        return stress_load_support.check_phase("afterwards", load.run_phase(4 * CLIENT_COUNT), max_retries_per_commit=0.05)


support.run_reproduction(reproduce)
