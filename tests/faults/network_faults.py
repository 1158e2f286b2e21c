"""Partitions, loss and delay between the nodes. Clients reach every coordinator throughout."""

import signal
import time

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


def cut_from_managers(injection):
    hold_partition(injection, injection.testbed.get_members(MANAGER))


def cut_from_manager_primary(injection):
    # The manager may hand over to a standby that everybody reaches.
    injection.fault.affects_manager = True
    hold_partition(injection, [injection.testbed.get_primary(MANAGER)])


def cut_from_data_primary(injection):
    group = injection.generator.choice(injection.testbed.groups)
    injection.fault.groups.append(group)
    hold_partition(injection, [injection.testbed.get_primary(group)])


def cut_from_coordinators(injection):
    hold_partition(injection, injection.testbed.coordinators)


def cut_from_data_nodes(injection):
    testbed = injection.testbed
    injection.fault.groups = testbed.groups
    hold_partition(injection, [node for node in testbed.nodes if node.group in testbed.groups])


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
    peers = testbed.get_peers(injection.node)
    testbed.partition(injection.nodes, injection.get_other_nodes())
    testbed.cut_input([coordinator], peers)
    hold_and_heal(injection)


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
