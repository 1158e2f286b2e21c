"""The loss of every host in a zone."""

import signal

import network_faults
import placement_faults
import process_faults
from injection import Injection

ZONE_OUTAGE_LIMIT = 3


def crash_zone(injection: Injection) -> None:
    injection.fault.outage_limit = ZONE_OUTAGE_LIMIT
    process_faults.kill(injection)


def isolate_zone(injection: Injection) -> None:
    """Its nodes keep running, and reach each other and their clients."""
    injection.fault.outage_limit = ZONE_OUTAGE_LIMIT
    network_faults.isolate(injection)


def silence_zone(injection: Injection) -> None:
    """Its processes end, and no packet tells the other nodes."""
    testbed = injection.testbed
    injection.fault.outage_limit = ZONE_OUTAGE_LIMIT
    testbed.send_signal(injection.nodes, signal.SIGSTOP)
    testbed.partition(injection.nodes, injection.get_other_nodes())
    testbed.stop(injection.nodes)
    network_faults.hold_and_heal(injection)
    testbed.start(injection.nodes)


def restart_zone(injection: Injection) -> None:
    """The primaries must return to the primary zone with no command."""
    testbed = injection.testbed
    members = [node for node in injection.nodes if node.group is not None]
    for member in members:
        testbed.run("switchover", member.name)
    # The peers restart first, and so forget the backoff that earlier faults have caused.
    for peers in zip(*map(testbed.get_peers, members)):
        testbed.stop(peers)
        testbed.start(peers)
        testbed.wait_until_recovered()
    process_faults.kill(injection)
    testbed.wait_until_recovered()
    placement_faults.expect_return(injection, members)
