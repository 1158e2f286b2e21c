"""A setval() that has failed with 57014 advances the sequence afterwards.

Severity: wrong
Trigger: ordinary fault
Promise: C8, Q1
Expected: as in PostgreSQL, a statement has no effect that begins after its error.
Got: the values that another session draws jump to the assigned one when the delayed request arrives. No value repeats.
Cause: only a setval() that moves a sequence back needs a reservation (SequenceOperation::ReservesAt() in src/txn/sequence_operation.cc).
"""

import support
from commit_support import open_transaction, run_query_string
from record_support import start_proxied_cluster

DRAW = "SELECT nextval('ids')"


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, event_loop_count=1) as (cluster, proxy):
        healthy = support.connect(cluster.urls[1])
        healthy.execute("CREATE SEQUENCE ids")
        isolated = open_transaction(cluster.urls[0], "SELECT 1")
        isolated.execute("SET statement_timeout = 200")
        proxy.hold_flows(sender="coordinator-0")
        response = run_query_string(isolated, "SELECT pg_sleep(10)" if is_control else "SELECT setval('ids', 1000)")
        assert response.sqlstate == "57014", response
        first_value = support.fetch_value(healthy, DRAW)
        proxy.release_flows(sender="coordinator-0")
        isolated.execute("ROLLBACK")
        second_value = support.fetch_value(isolated, DRAW)
        return [] if second_value == first_value + 1 else [f"after the error, nextval() returned {first_value} and then {second_value}"]


support.run_reproduction(reproduce)
