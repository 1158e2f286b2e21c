"""After 2 s in which transfers with fee accounts begin with a SELECT, almost nothing commits for half a minute, without any fault, timeout or disconnect.

Open: see the known issues in README.md.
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
BURST_DURATION_S = 2
RECOVERY_TIMEOUT_S = 10


def reproduce(is_control):
    make_transfer = functools.partial(stress_load_support.make_transfer, credits_shared_account=not is_control)
    with stress_load_support.open_connections(CLIENT_COUNT) as connections:
        load = stress_load_support.TransferLoad(connections, make_transfer)
        baseline_rate = load.measure_commit_rate(4)
        load.make_query = lambda: f"SELECT balance FROM accounts WHERE id = {stress_load_support.draw_customer_id()}; {make_transfer()}"
        load.measure_commit_rate(BURST_DURATION_S)
        load.make_query = make_transfer
        load.measure_commit_rate(RECOVERY_TIMEOUT_S)
        rate = load.measure_commit_rate(4)
        summary = f"{rate:.0f} commits/s from {RECOVERY_TIMEOUT_S} s after the last transfer with a SELECT was sent, against {baseline_rate:.0f} before"
        print(summary)
        return [summary] if rate < baseline_rate / 3 else []


support.run_reproduction(reproduce)
