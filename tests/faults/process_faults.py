"""Faults of processes and clocks."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg

from availability_checks import UNAFFECTED_GROUP_LIMIT
from hosts import run_command

CLOCK_JUMP_SECONDS = 30 * 24 * 3600


def kill(injection):
    injection.testbed.stop(injection.nodes)
    injection.wait_for_failover()
    injection.testbed.start(injection.nodes)


def terminate(injection):
    injection.testbed.stop(injection.nodes, signal.SIGTERM)
    injection.wait_for_failover()
    injection.testbed.start(injection.nodes)


def restart(injection):
    """The new process starts before its peers can have replaced the old one."""
    injection.testbed.stop(injection.nodes)
    injection.testbed.start(injection.nodes)
    injection.wait_for_failover()


def pause(injection):
    injection.testbed.send_signal(injection.nodes, signal.SIGSTOP)
    injection.wait_for_failover()
    injection.testbed.send_signal(injection.nodes, signal.SIGCONT)


def lose_majority(injection, action):
    """Lasts long enough to show if the coordinators delay other groups' transactions."""
    injection.fault.loses_majority = True
    injection.duration += 2 * UNAFFECTED_GROUP_LIMIT
    action(injection)


def kill_beyond_limit(injection):
    lose_majority(injection, kill)


def pause_beyond_limit(injection):
    lose_majority(injection, pause)


def restart_second_member(injection):
    """With one member down and a second restarted, the group may wait for the third."""
    testbed = injection.testbed
    injection.fault.loses_majority = True
    testbed.stop(injection.nodes)
    time.sleep(1)
    second_member = injection.generator.choice(testbed.get_peers(injection.node))
    testbed.stop([second_member])
    testbed.start([second_member])
    injection.wait_for_failover()
    testbed.start(injection.nodes)


def jump_clock(injection):
    """Restarts the node with clock_offset.c, and moves its wall clock in both directions."""
    testbed = injection.testbed
    offset_file = testbed.directory / "clock-offset"
    offset_file.touch()
    os.truncate(offset_file, CLOCK_JUMP_SECONDS)
    library = testbed.directory / "clock_offset.so"
    run_command("clang-19", "-shared", "-fPIC", "-o", library,
                Path(__file__).with_name("clock_offset.c"))
    testbed.stop(injection.nodes, signal.SIGTERM)
    testbed.start(injection.nodes, {"LD_PRELOAD": library, "CLOCK_OFFSET_FILE": offset_file,
                                    "CLOCK_OFFSET_BIAS": str(CLOCK_JUMP_SECONDS)})
    testbed.wait_until_recovered()
    if injection.node.group is not None:
        testbed.run("switchover", injection.node.name)
    for file_size in (2 * CLOCK_JUMP_SECONDS, 0):
        os.truncate(offset_file, file_size)
        time.sleep(1)
    injection.wait_for_failover()
    testbed.stop(injection.nodes, signal.SIGTERM)
    testbed.start(injection.nodes)


def replace_with_foreign_node(injection):
    """A node of another cluster, which even has the same key, takes the node's address."""
    testbed, node = injection.testbed, injection.node
    directory = testbed.directory / "foreign"
    directory.mkdir()
    for name in ("cluster.key", "password", "server.crt", "server.key"):
        shutil.copy(testbed.directory / name, directory)
    (directory / "cluster.toml").write_text(re.sub(
        r"cluster_id = .*", 'cluster_id = "0123456789abcdef"',
        (testbed.directory / "cluster.toml").read_text()))
    testbed.run("prepare", "--host", node.address, directory=directory)
    testbed.stop([node])
    foreign_process = testbed.spawn(node, directory)
    time.sleep(1)
    injection.wait_for_failover()
    injection.expect(foreign_process.poll() is None, "the foreign node has exited")
    if node.group is None:
        try:
            with testbed.connect(node, options="-c statement_timeout=1000") as connection:
                connection.execute("SELECT * FROM fault_markers")
            injection.expect(False, "the foreign coordinator has read this cluster's rows")
        except psycopg.OperationalError:
            pass
    else:
        state = testbed.get_states(directory)[node.name]
        injection.expect(state == "recovering", f"the foreign member is {state}")
    foreign_process.kill()
    foreign_process.wait()
    shutil.rmtree(directory)
    testbed.start([node])


def saturate(injection):
    """No fault, only more load than the cluster can take. A healthy node logs no other event."""
    testbed = injection.testbed
    time.sleep(1)
    log_sizes = {node: node.log_file.stat().st_size for node in testbed.nodes}
    result = subprocess.run([testbed.binary, "bench", "wallet", "--url", " ".join(testbed.urls),
                             "--connections", "600", "--warmup", "0", "--json", "--quiet",
                             "--duration", str(int(4 * injection.duration) + 1)],
                            stdout=subprocess.PIPE, text=True)
    injection.expect(result.returncode == 0, f"the load generator failed: {result.stdout[:2000]}")
    print(f"  saturated at {json.loads(result.stdout)['tps']:.0f} tps", flush=True)
    for node, size in log_sizes.items():
        for line in node.log_file.read_bytes()[size:].decode().splitlines():
            injection.expect(not re.search("primary|term |expir|session", line), line)
