"""Partitions, loss and delay between the nodes. Clients reach every coordinator throughout."""

import contextlib
import signal
import time

import psycopg

from availability_checks import OUTAGE_LIMIT
from testbed import MANAGER


def hold_partition(injection, other_side):
    injection.testbed.partition(injection.nodes, other_side)
    hold_and_heal(injection)


def hold_and_heal(injection):
    injection.wait_for_failover()
    injection.testbed.heal_network()


def isolate(injection):
    hold_partition(injection, injection.get_other_nodes())


def drop_inbound(injection):
    injection.testbed.cut_input(injection.nodes, injection.testbed.nodes)
    hold_and_heal(injection)


def drop_outbound(injection):
    injection.testbed.cut_input(injection.testbed.nodes, injection.nodes)
    hold_and_heal(injection)


def cut_every_route(injection, targets, neighbors):
    """The node reaches only its neighbors, which cannot forward its links to the targets.

    A route has one forwarder at most, so the neighbors' own links to the targets still work.
    """
    distant_nodes = [node for node in injection.get_other_nodes() if node not in neighbors]
    injection.testbed.cut_links([(injection.nodes, distant_nodes), (neighbors, targets)])
    hold_and_heal(injection)


def cut_routes_to_managers(injection):
    """Links between the coordinators and the data primaries remain, and so does replication."""
    testbed = injection.testbed
    neighbors = (list(map(testbed.get_primary, testbed.groups)) if injection.node.group is None
                 else testbed.get_peers(injection.node) + testbed.coordinators)
    cut_every_route(injection, testbed.get_members(MANAGER), neighbors)


def cut_routes_to_coordinators(injection):
    """The primary keeps its majority, and must hand over by itself."""
    testbed = injection.testbed
    cut_every_route(injection, testbed.coordinators, testbed.get_peers(injection.node))


def cut_from_peers(injection):
    hold_partition(injection, injection.testbed.get_peers(injection.node))


def cut_from_one_peer(injection):
    hold_partition(injection,
                   [injection.generator.choice(injection.testbed.get_peers(injection.node))])


def isolate_with_coordinator(injection):
    """A deposed primary keeps a coordinator and its clients."""
    coordinator = injection.generator.choice(injection.testbed.coordinators)
    injection.add_affected([coordinator])
    injection.nodes.append(coordinator)
    isolate(injection)


def keep_coordinator_on_old_primary(injection):
    """A coordinator gets new snapshots, but reaches only the deposed primary of a data group."""
    testbed = injection.testbed
    coordinator = injection.generator.choice(testbed.coordinators)
    injection.add_affected([coordinator])
    # The manager's standbys forward the coordinator's links to their primary. So the deposed
    # primary is two forwarders away from it, as the coordinator is from the successor.
    standbys = testbed.get_peers(testbed.get_primary(MANAGER))
    other_nodes = injection.get_other_nodes()
    testbed.cut_links([(injection.nodes, other_nodes),
                       ([coordinator], [node for node in other_nodes if node not in standbys]),
                       (standbys, testbed.get_peers(injection.node))])
    injection.wait_for_failover()
    with testbed.connect(coordinator) as connection:
        connection.execute(f"SET statement_timeout = '{OUTAGE_LIMIT}s'")
        connection.execute("SELECT pg_current_snapshot()")
        connection.execute("SET statement_timeout = 300")
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            key = testbed.marker_keys[injection.node.group]
            connection.execute(f"SELECT value FROM fault_markers WHERE id = {key}")
            injection.expect(False, f"{coordinator.name} has read a row without its primary")
    testbed.heal_network()


def overlap_faults(injection):
    """Restarts, pauses and one-way partitions in quick succession, so that failovers overlap."""
    testbed, generator = injection.testbed, injection.generator
    injection.fault.loses_majority = True
    for _ in range(10 + int(5 * injection.duration)):
        restarted_nodes = generator.sample(testbed.nodes, 2)
        testbed.stop(restarted_nodes)
        testbed.start(restarted_nodes)
        testbed.send_signal(testbed.nodes, signal.SIGCONT)
        testbed.send_signal(generator.sample(testbed.nodes, 2), signal.SIGSTOP)
        testbed.cut_input(generator.sample(testbed.nodes, 3), generator.sample(testbed.nodes, 5))
        testbed.cut_input(generator.sample(testbed.nodes, 8), [])
        time.sleep(generator.uniform(0, 1.6))
    testbed.send_signal(testbed.nodes, signal.SIGCONT)
    testbed.heal_network()


def lose_packets(injection):
    """Any link can time out, so any transaction may abort. Writes must still resume."""
    injection.fault.groups = injection.testbed.groups
    injection.fault.coordinators = []
    percentage = 10 if len(injection.nodes) == 1 else 2
    for node in injection.nodes:
        node.host.drop_input(f"numgen random mod 100 < {percentage}")
    injection.duration += 3
    hold_and_heal(injection)


def delay_packets(injection):
    injection.duration += 3
    with injection.node.host.delay_packets(30, 20, injection.testbed.directory / "wire"):
        injection.wait_for_failover()
