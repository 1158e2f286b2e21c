"""Partitions in which a third host reaches both sides, so every coordinator must keep writing."""

import contextlib
from collections.abc import Iterator

from history import get_time
from hosts import DROP
from injection import Injection
from testbed import MANAGER, Node

GAUGE_UPDATE_TIMEOUT = 2


@contextlib.contextmanager
def partition_partially(injection: Injection, side: list[Node], other_side: list[Node],
                        filter_action: str) -> Iterator[None]:
    """Excuses no coordinator, and fails if the partition has had no effect."""
    testbed = injection.testbed
    injection.fault.rerouted_coordinators = injection.fault.coordinators
    injection.fault.coordinators = []
    earlier_states = testbed.get_states()
    testbed.partition(side, other_side, filter_action)
    yield
    injection.wait_for_failover()
    running_nodes = [node for node in side + other_side if node.process]
    deadline = get_time() + GAUGE_UPDATE_TIMEOUT
    while (not any(testbed.read_metrics(running_nodes, ["node_forwarded_peers"]).values())
           and testbed.get_states() == earlier_states):
        if get_time() > deadline:
            injection.expect(False, "no link is forwarded and no primary has moved")
            break
    testbed.heal_network()


def hold_partial_partition(injection: Injection, other_side: list[Node],
                           filter_action: str = DROP) -> None:
    with partition_partially(injection, injection.nodes, other_side, filter_action):
        pass


def cut_from_managers(injection: Injection) -> None:
    hold_partial_partition(injection, injection.testbed.get_members(MANAGER))


def cut_from_manager_primary(injection: Injection) -> None:
    hold_partial_partition(injection, [injection.testbed.get_primary(MANAGER)])


def cut_from_data_primary(injection: Injection) -> None:
    group = injection.generator.choice(injection.testbed.groups)
    hold_partial_partition(injection, [injection.testbed.get_primary(group)])


def cut_from_coordinators(injection: Injection) -> None:
    hold_partial_partition(injection, injection.testbed.coordinators)


def cut_from_data_nodes(injection: Injection) -> None:
    hold_partial_partition(injection, injection.testbed.data_nodes)


def cut_from_half_of_coordinators(injection: Injection, filter_action: str) -> None:
    coordinators = injection.testbed.coordinators
    candidates = [node for node in coordinators if node.host is not injection.node.host]
    hold_partial_partition(
        injection, injection.generator.sample(candidates, len(coordinators) // 2), filter_action)


def cut_between_zones(injection: Injection, filter_action: str) -> None:
    """Separates the node's zone from another one that has a coordinator."""
    testbed, zone = injection.testbed, injection.node.zone
    other_zone = injection.generator.choice(
        [node.zone for node in testbed.coordinators if node.zone != zone])
    sides = [[node for node in testbed.nodes if node.zone == index] for index in (zone, other_zone)]
    with partition_partially(injection, *sides, filter_action):
        pass


def cut_group_from_manager_and_kill(injection: Injection, filter_action: str) -> None:
    """The successor of the killed primary has no direct path on which to register."""
    testbed = injection.testbed
    manager = testbed.get_primary(MANAGER)
    members = [node for node in testbed.get_members(injection.node.group)
               if node.host is not manager.host]
    with partition_partially(injection, [manager], members, filter_action):
        testbed.stop(injection.nodes)
    testbed.start(injection.nodes)
