"""Each pg_terminate_backend() of a client that sends transfers with fee accounts makes several transfers of other clients run again.

Severity: hang
Trigger: plain use
Promise: one client's abort or disconnect does not cost many others their transactions again and again; P5; G20
Expected: as for a disconnect (disconnects_stop_commits_on_hot_rows), fewer than one other transaction runs again for each terminated session.
Got: 600 terminations caused 3,300 to 3,500 retries and over 6,000 dependent aborts, against none for as many disconnects.
Cause: SessionState::Terminate() (src/coordinator/session/state/session_state.cc) calls Close() at once, and not through PostponedAbort. A transaction that
  has passed its locks on then aborts, and with it all later members of its chains.
Control: idle sessions are terminated.
"""

import random

import stress_load_support
import support

CLIENT_COUNT = 600
TERMINATION_FRACTION = 0.04
MAX_TERMINATION_COUNT = 600


def reproduce(is_control):
    with stress_load_support.open_connections(CLIENT_COUNT + 2 * MAX_TERMINATION_COUNT) as (cluster, idle_connections):
        load = stress_load_support.TransferLoad(cluster, [idle_connections.pop() for _ in range(CLIENT_COUNT)])
        # They stay open, so that only the termination ends their sessions.
        used_connections = []

        def terminate_session():
            if is_control:
                connection = idle_connections.pop()
            else:
                descriptor = random.choice(list(load.connections))
                load.poller.unregister(descriptor)
                connection = load.connections.pop(descriptor)
                load.add_client(idle_connections.pop())
            operator = idle_connections.pop()
            used_connections.extend([connection, operator])
            # A wait for the result would pause all clients.
            operator.pgconn.send_query(f"SELECT pg_terminate_backend({connection.info.backend_pid})".encode())

        load.run_phase(8 * CLIENT_COUNT)
        counts = load.run_phase(int(MAX_TERMINATION_COUNT / TERMINATION_FRACTION), TERMINATION_FRACTION, terminate_session)
        return stress_load_support.check_phase("beside terminations", counts, max_retries_per_commit=TERMINATION_FRACTION)


support.run_reproduction(reproduce)
