"""Every fault, as an action on a target. Its name is ACTION:TARGET."""

import functools
import signal
import typing

import disk_faults
import network_faults
import partial_partition_faults
import placement_faults
import process_faults
import resize_faults
import transaction_faults
import zone_faults
from hosts import FILTER_ACTIONS
from testbed import MANAGER, PRIMARY_ZONE


def select_standby(testbed, generator, group):
    return generator.choice(testbed.get_peers(testbed.get_primary(group)))


def select_relays(node_indexes, is_data_host, testbed, generator, _):
    node = generator.choice(testbed.data_nodes if is_data_host else testbed.coordinators)
    return [testbed.get_host_nodes(node)[index] for index in node_indexes]


def select_zone(zone, testbed, *_):
    return [node for node in testbed.nodes if node.zone == zone]


RELAYS = {f"{role}_host_{name}": functools.partial(select_relays, node_indexes, role == "data")
          for role in ("data", "coordinator")
          for name, node_indexes in [("relay", [0]), ("relays", [0, 1])]}

# Each returns the nodes, given the testbed, a random generator and a random data group.
TARGETS = {
    "manager_primary": lambda testbed, *_: [testbed.get_primary(MANAGER)],
    "manager_standby": lambda testbed, generator, _: [select_standby(testbed, generator, MANAGER)],
    "manager_majority": lambda testbed, generator, _: generator.sample(
        testbed.get_members(MANAGER), 2),
    "data_primary": lambda testbed, _, group: [testbed.get_primary(group)],
    "data_standby": lambda *arguments: [select_standby(*arguments)],
    "data_majority": lambda testbed, generator, group: generator.sample(
        testbed.get_members(group), 2),
    "coordinator": lambda testbed, generator, _: [generator.choice(testbed.coordinators)],
    "every_primary": lambda testbed, *_: [testbed.get_primary(group)
                                          for group in [MANAGER, *testbed.groups]],
    "one_per_group": lambda testbed, generator, _: [generator.choice(testbed.get_members(group))
                                                    for group in [None, MANAGER, *testbed.groups]],
    "primary_zone": functools.partial(select_zone, PRIMARY_ZONE),
    "other_zone": functools.partial(select_zone, PRIMARY_ZONE + 1),
    "first_primary": lambda testbed, *_: [testbed.get_primary(testbed.groups[0])],
    "last_primary": lambda testbed, *_: [testbed.get_primary(testbed.groups[-1])],
    "all": lambda testbed, *_: list(testbed.nodes),
    "none": lambda *_: [],
    **RELAYS,
}

PRIMARIES = ["manager_primary", "data_primary"]
MEMBERS = [*PRIMARIES, "manager_standby", "data_standby"]
EVERY_ROLE = [*PRIMARIES, "coordinator"]
EVERY_TARGET = [*MEMBERS, "coordinator", "every_primary", "one_per_group"]
MAJORITIES = ["manager_majority", "data_majority", "all"]

ACTIONS = [
    (process_faults.kill, EVERY_TARGET),
    (process_faults.pause, EVERY_TARGET),
    (process_faults.restart, [*EVERY_ROLE, "every_primary"]),
    (process_faults.terminate, EVERY_ROLE),
    (process_faults.kill_beyond_limit, MAJORITIES),
    (process_faults.pause_beyond_limit, MAJORITIES),
    (process_faults.restart_second_member, PRIMARIES),
    (process_faults.jump_clock, EVERY_ROLE),
    (process_faults.replace_with_foreign_node, EVERY_ROLE),
    (process_faults.saturate, ["none"]),
    (disk_faults.erase_disk, [*PRIMARIES, "every_primary"]),
    (disk_faults.erase_disk_after_flush, PRIMARIES),
    (disk_faults.restore_old_disk, PRIMARIES),
    (disk_faults.tear_log_tail, PRIMARIES),
    (disk_faults.damage_log_record, PRIMARIES),
    (disk_faults.damage_table_files, PRIMARIES),
    (transaction_faults.idle_in_transaction, ["none"]),
    (transaction_faults.stop_reading, ["none"]),
]

# These need hosts with several nodes.
RELAY_ACTIONS = [(action, RELAYS) for action in (
    process_faults.kill, process_faults.pause, process_faults.restart, process_faults.terminate)]

# These need a network namespace for each host, and run with each of FILTER_ACTIONS.
ZONE_PARTITIONS = [(partial_partition_faults.cut_between_zones, PRIMARIES)]
# On three hosts, these would isolate a whole host, or cut no link.
ROLE_PARTITIONS = [
    (partial_partition_faults.cut_from_half_of_coordinators, PRIMARIES),
    (partial_partition_faults.cut_group_from_manager_and_kill, ["data_primary"]),
]

# These need a network namespace or a file system for each node.
ISOLATED_ACTIONS = [
    (network_faults.isolate, EVERY_TARGET),
    (network_faults.drop_inbound, EVERY_ROLE),
    (network_faults.drop_outbound, EVERY_ROLE),
    (partial_partition_faults.cut_from_managers, ["data_primary", "coordinator"]),
    (partial_partition_faults.cut_from_manager_primary, ["data_primary", "coordinator"]),
    (partial_partition_faults.cut_from_data_primary, ["coordinator"]),
    (partial_partition_faults.cut_from_coordinators, PRIMARIES),
    (partial_partition_faults.cut_from_data_nodes, ["manager_primary"]),
    (network_faults.cut_routes_to_managers, ["data_primary", "coordinator"]),
    (network_faults.cut_routes_to_coordinators, PRIMARIES),
    (network_faults.cut_from_peers, PRIMARIES),
    (network_faults.cut_from_one_peer, PRIMARIES),
    (network_faults.isolate_with_coordinator, PRIMARIES),
    (network_faults.keep_coordinator_on_old_primary, ["data_primary"]),
    (network_faults.overlap_faults, ["all"]),
    (network_faults.lose_packets, [*EVERY_ROLE, "all"]),
    (network_faults.delay_packets, [*EVERY_ROLE, "data_standby"]),
    (placement_faults.degrade_by_delay, PRIMARIES),
    (placement_faults.degrade_by_loss, PRIMARIES),
    (placement_faults.degrade_by_flush_delay, PRIMARIES),
    (placement_faults.degrade_by_starvation, PRIMARIES),
    (placement_faults.restart_first_member, ["data_primary"]),
    (disk_faults.restore_old_disk_beside_lagging_peer, PRIMARIES),
    (disk_faults.fill_disk, [*PRIMARIES, "data_standby"]),
    (disk_faults.hang_disk, MEMBERS),
    (disk_faults.slow_disk, PRIMARIES),
    (disk_faults.fail_disk, PRIMARIES),
    (disk_faults.cut_power, ["every_primary", "all"]),
    (transaction_faults.abort_commit_chains, ["coordinator"]),
    (transaction_faults.delay_first_snapshot, ["data_primary"]),
    (transaction_faults.vanish, ["none"]),
    (transaction_faults.vanish_before_response, ["none"]),
]

# These need zones in the configuration.
ZONE_ACTIONS = [(zone_faults.restart_zone, ["primary_zone"]),
                (zone_faults.crash_zone, ["primary_zone"])]
ISOLATED_ZONE_ACTIONS = [(zone_faults.isolate_zone, ["primary_zone"]),
                         (zone_faults.silence_zone, ["primary_zone", "other_zone"])]

# The arguments of interrupt_commit().
COMMIT_STEPS = {
    "2_prepares": {"prepare_count": 2},
    "5_prepares": {"prepare_count": 5},
    "commit_point": {"prepare_count": 5, "decision_count": 0},
    "2_decisions": {"prepare_count": 5, "decision_count": 2},
}


class FaultKind(typing.NamedTuple):
    name: str
    action: typing.Callable
    select_nodes: typing.Callable


def list_faults(is_isolated, shared_host_count, has_zones):
    actions = [(action.__name__, action, targets) for action, targets in ACTIONS + (
        RELAY_ACTIONS if shared_host_count else ISOLATED_ACTIONS if is_isolated else [])]
    if has_zones:
        actions += [(action.__name__, action, targets) for action, targets
                    in ZONE_ACTIONS + (ISOLATED_ZONE_ACTIONS if is_isolated else [])]
    if is_isolated:
        partitions = ZONE_PARTITIONS + (ROLE_PARTITIONS if shared_host_count != 3 else [])
        actions += [(f"{action.__name__}_with_{name}",
                     functools.partial(action, filter_action=filter_action), targets)
                    for name, filter_action in FILTER_ACTIONS.items()
                    for action, targets in partitions]
    if is_isolated and not shared_host_count:
        actions += [(f"{verb}_after_{step}",
                     functools.partial(transaction_faults.interrupt_commit,
                                       signal_number=signal_number, **counts), ["coordinator"])
                    for verb, signal_number in [("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)]
                    for step, counts in COMMIT_STEPS.items()]
    return [FaultKind(f"{name}:{target}", action, TARGETS[target])
            for name, action, targets in actions for target in targets]


def list_resize_faults(is_isolated):
    """Lists each twice, so that it occurs once while the last group leaves, and once as it joins.

    A resize moves the keys of the recorder's probes, so no other fault may be in the same run.
    """
    actions = [process_faults.kill, process_faults.pause]
    if is_isolated:
        actions += [network_faults.isolate, network_faults.drop_inbound]
    return [FaultKind(f"resize_with_{action.__name__}:{target}",
                      functools.partial(resize_faults.resize, action=action,
                                        select_nodes=TARGETS[target]), TARGETS["none"])
            for action in actions
            for target in ["first_primary", "last_primary", "manager_primary", "every_primary"]
            for _ in range(2)]
