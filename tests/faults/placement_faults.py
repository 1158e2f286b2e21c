"""Faults after which a primary must move although its node keeps answering."""

import signal
import time
from collections.abc import Callable

from history import get_time
from injection import Injection
from testbed import Node

DEGRADATION_LIMIT = 10
RETURN_LIMIT = 60


def expect_handover(injection: Injection,
                    continue_fault: Callable[[], None] = lambda: time.sleep(0.2)) -> None:
    start_time = get_time()
    while injection.testbed.get_primary(injection.node.group) is injection.node:
        if get_time() - start_time > DEGRADATION_LIMIT:
            return injection.expect(False, "the degraded member is still the primary")
        continue_fault()
    print(f"  the primary moved after {get_time() - start_time:.1f} s", flush=True)


def degrade_by_delay(injection: Injection) -> None:
    """Adds 30 ms to each round trip."""
    with injection.node.host.delay_packets(15, 0, injection.testbed.directory / "wire"):
        expect_handover(injection)


def degrade_by_loss(injection: Injection) -> None:
    """Drops 5% of the node's packets in each direction."""
    injection.fault.groups = injection.testbed.groups
    for node in injection.testbed.nodes:
        source = "" if node is injection.node else f"ip saddr {injection.node.address}"
        node.host.drop_input(f"{source} numgen random mod 100 < 5")
    expect_handover(injection)
    injection.testbed.heal_network()


def degrade_by_flush_delay(injection: Injection) -> None:
    """Each flush of the log takes 10 to 20 ms longer."""
    testbed = injection.testbed
    library = testbed.binary.parent / "benchmarks/replication/libslow_flush.so"
    testbed.stop(injection.nodes, signal.SIGTERM)
    testbed.start(injection.nodes, {"LD_PRELOAD": library.resolve(strict=True),
                                    "SLOW_FLUSH_PATH": "/log/"})
    testbed.wait_until_recovered()
    testbed.run("switchover", injection.node.name)
    expect_handover(injection)
    testbed.stop(injection.nodes, signal.SIGTERM)
    testbed.start(injection.nodes)


def degrade_by_starvation(injection: Injection) -> None:
    """The process runs for 10 ms of every 50."""
    def starve_process() -> None:
        for _ in range(20):
            for signal_number, duration in [(signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.01)]:
                injection.testbed.send_signal(injection.nodes, signal_number)
                time.sleep(duration)

    expect_handover(injection, starve_process)


def restart_first_member(injection: Injection) -> None:
    """Member 0 must become the primary again with no command."""
    testbed = injection.testbed
    members = testbed.get_members(injection.node.group)
    # Its peers restart first, and so forget the backoff that earlier faults have caused.
    for member in reversed(members):
        testbed.run("switchover", members[0].name)
        testbed.stop([member])
        injection.wait_for_failover()
        testbed.start([member])
        testbed.wait_until_recovered()
    expect_return(injection, members[:1])


def expect_return(injection: Injection, members: list[Node]) -> None:
    start_time = get_time()
    while any(injection.testbed.get_primary(member.group) is not member for member in members):
        if get_time() - start_time > RETURN_LIMIT:
            return injection.expect(False, "member 0 has not become the primary again")
        time.sleep(0.5)
    print(f"  the primary returned after {get_time() - start_time:.1f} s", flush=True)
