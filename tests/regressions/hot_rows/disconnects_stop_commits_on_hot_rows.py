"""Clients that disconnect during 4% of the transfers with fee accounts stop most commits of all other clients.

Severity: hang
Trigger: ordinary fault
Promise: P5; G20; the known issues of 3f5e11b6, "An overload of hot rows can stop almost all commits", which has no test
Expected: each disconnect costs its own transaction, and makes fewer than one other run again. That holds without the fee accounts,
  and if the same number of idle connections close.
Got: the rate falls to about a tenth. The replacement connections are opened in advance, so logins are not the cause.
  With 1,000 clients at 7,700 commits/s, 10, 30, 100 and 300 disconnects a second left 5,800, 3,000, 1,500 and 310 commits/s. The longer latency makes further
  clients time out, which sustains the state: 3,000 clients with a median latency of 0.42 s and a timeout of 0.6 s fell from 7,000 to 200-600 commits/s.
  A statement_timeout of 0.5 s instead of disconnects left about a third of the rate.
Cause: SessionServer::RemoveSessions() (src/coordinator/session/session_server.cc:85) destroys a session whose whole transaction has passed its locks on,
  but has not reached Commit(). TransactionTable::EndTransaction() (src/datanode/transaction_table.cc:537) then aborts all later members of its chains, 10 to 55
  for each disconnect (data_dependent_aborts_total, coordinator_retries_total). Each of these calls ClaimOrder::RecordChainAbort() (src/datanode/claim_order.cc:50),
  which suspends the group's proposals for the member's lifetime, up to 100 ms, and under load that includes its time in the queue.
  How much of the loss comes from those pauses, and how much from the retries, was not measured.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import stress_load_support
import support

CLIENT_COUNT = 600
DISCONNECT_FRACTION = 0.04
MAX_DISCONNECT_COUNT = 1200


def reproduce(is_control):
    with stress_load_support.open_connections(CLIENT_COUNT + MAX_DISCONNECT_COUNT) as (cluster, idle_connections):
        load = stress_load_support.TransferLoad(cluster, [idle_connections.pop() for _ in range(CLIENT_COUNT)])

        def replace_client():
            load.disconnect_random_client()
            load.add_client(idle_connections.pop())

        load.run_phase(8 * CLIENT_COUNT)
        counts = load.run_phase(int(MAX_DISCONNECT_COUNT / DISCONNECT_FRACTION), DISCONNECT_FRACTION,
                                (lambda: idle_connections.pop().close()) if is_control else replace_client)
        # Fewer than one other transaction for each disconnect. A dependent abort causes a retry.
        return stress_load_support.check_phase("beside disconnects", counts, max_retries_per_commit=DISCONNECT_FRACTION)


support.run_reproduction(reproduce)
