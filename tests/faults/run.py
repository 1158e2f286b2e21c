#!/usr/bin/python3
"""Starts a cluster, injects faults under load while the recorder runs, and checks the history.

By default it applies each fault once. It needs root unless --no-isolate is given.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

import catalog
import resize_faults
import schema
from check import check_history
from history import HistoryWriter, get_time
from injection import Injection
from testbed import MANAGER, PATH_COUNTERS, Testbed

DIRECTORY = Path(__file__).resolve().parent
GROUP_COUNT = 5
RECORDING_LIMIT = 24 * 3600
# The load generator verifies its data at the end of a run, when no fault should be in place.
FAULT_TIME_RESERVE = 12
SETTLING_TIME = 1
PROMOTION_READ_TIME = 0.3
RESIZE_REPORT_DURATION = 5  # A resize ends only after the reports that began before its switch.


class LoadGenerator:
    """Consecutive runs of `snapshard bench wallet`."""

    def __init__(self, options, testbed, writer):
        self.writer = writer
        self.run_duration = options.load_duration
        self.command = [options.binary, "bench", "wallet", "--url", " ".join(testbed.urls),
                        "--quiet", "--json", "--warmup", "0"]
        self.load_arguments = ["--duration", str(self.run_duration), "--rate", str(options.rate),
                               "--connections", str(options.connections), "--threads", "2",
                               "--report-interval", "1"]
        self.process = None
        self.deadline = 0
        subprocess.run([*self.command, "--load", "--accounts", str(options.accounts),
                        "--duration", "0"], check=True, stdout=subprocess.DEVNULL)

    def renew_run(self):
        if get_time() > self.deadline - FAULT_TIME_RESERVE:
            self.finish_run()
            self.process = subprocess.Popen(self.command + self.load_arguments,
                                            stdout=subprocess.PIPE, start_new_session=True)
            self.deadline = get_time() + self.run_duration
            time.sleep(3)

    def finish_run(self):
        if self.process:
            self.writer.write("bench", **json.loads(self.process.communicate()[0]))
            self.process = None


def draw_faults(options, generator):
    """Yields (kind, duration)."""
    all_kinds = (catalog.list_resize_faults(options.isolate and not options.shared_hosts)
                 if options.resizes
                 else catalog.list_faults(options.isolate, options.shared_hosts, options.zones))
    kinds = [kind for kind in all_kinds if re.search(options.faults, kind.name)]
    if not kinds:
        sys.exit(f"no fault matches {options.faults}")
    if options.random_minutes is None:
        yield from ((kind, options.fault_duration) for kind in kinds)
        return
    deadline = get_time() + 60 * options.random_minutes
    while True:
        for kind in generator.sample(kinds, len(kinds)):
            if get_time() > deadline:
                return
            yield kind, generator.choice([0.1, 0.5, 1, 2, 4]) * generator.uniform(0.5, 1.5)


def promote_recovered_members(injection):
    """Only a primary is read, so each affected member becomes one while the clients run."""
    testbed = injection.testbed
    members = [node for node in testbed.nodes
               if node.name in injection.fault.nodes and node.group is not None]
    while members:
        targets = {node.group: node for node in members}.values()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda node: testbed.run("switchover", node.name), targets))
        members = [node for node in members if node not in targets]
        if members:  # The last ones are read during SETTLING_TIME.
            injection.expect(testbed.wait_for_writes(testbed.coordinators[0], 30),
                             "writes did not resume on the recovered members")
            time.sleep(PROMOTION_READ_TIME)


def inject_fault(testbed, writer, generator, kind, duration):
    """Returns whether the cluster has recovered."""
    nodes = kind.select_nodes(testbed, generator, generator.choice(testbed.groups))
    earlier_values = testbed.read_metrics(testbed.nodes, PATH_COUNTERS)
    injection = Injection(kind.name, testbed, nodes, generator, duration)
    fault = injection.fault
    print(time.strftime("%T", time.gmtime()), kind.name, *fault.nodes[:7], flush=True)
    try:
        kind.action(injection)
        fault.end = get_time()
        testbed.wait_until_recovered()
        promote_recovered_members(injection)
        for coordinator in testbed.coordinators:
            injection.expect(testbed.wait_for_writes(coordinator, 30), "writes did not resume")
        counts = collections.Counter()
        for (process, name), value in testbed.read_metrics(testbed.nodes, PATH_COUNTERS).items():
            counts[name] += value - earlier_values.get((process, name), 0)
        writer.write("path_counts", **counts)
        time.sleep(SETTLING_TIME)
        return True
    except Exception:
        injection.expect(False, traceback.format_exc())
        return False
    finally:
        fault.recovered = get_time()
        fault.end = fault.end or fault.recovered
        while testbed.exits:
            node, status = testbed.exits.pop(0)
            injection.expect(injection.may_exit and node in nodes and status == 1,
                             f"{node.name} exited with status {status}")
        writer.write("fault", **dataclasses.asdict(fault))
        for violation in fault.violations:
            print(f"  VIOLATION: {violation}", flush=True)


def read_every_replica(testbed, writer):
    for member_index in range(3):
        for group in [MANAGER, *testbed.groups]:
            testbed.run("switchover", testbed.get_members(group)[member_index].name)
        writer.write("stored", **schema.read_tables(testbed.urls[0]))


def record_history(options, testbed):
    history_directory = options.output / "history"
    writer = HistoryWriter(options.output / "faults.jsonl")
    generator = random.Random(options.seed)
    load_generator = LoadGenerator(options, testbed, writer)
    recorder = subprocess.Popen(
        [DIRECTORY / "record.py", *testbed.urls, "--output", history_directory,
         "--duration", str(RECORDING_LIMIT), "--pause", str(options.pause),
         "--report-duration", str(RESIZE_REPORT_DURATION if options.resizes else RECORDING_LIMIT)],
        stdout=subprocess.PIPE, start_new_session=True)
    try:
        assert recorder.stdout.readline(), "the recorder did not start"
        with testbed.connect(testbed.coordinators[0]) as connection:
            testbed.create_marker_rows(schema.find_keys_by_group(connection))
        if options.resizes:
            resize_faults.create_table(testbed)
        for kind, duration in draw_faults(options, generator):
            load_generator.renew_run()
            if not inject_fault(testbed, writer, generator, kind, duration):
                break
        load_generator.finish_run()
    finally:
        recorder.terminate()
        if load_generator.process:
            load_generator.process.kill()
        recorder.wait()
    assert recorder.returncode == 0, "the recorder failed"
    read_every_replica(testbed, HistoryWriter(history_directory / "replicas.jsonl"))
    subprocess.run([options.binary, "cluster", "verify", "--dir", testbed.directory], check=True)
    assert not testbed.exits, f"nodes have exited: {testbed.exits}"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--output", type=Path, required=True, help="a new directory for the logs and the history")
    add("--binary", type=Path, default=DIRECTORY.parents[1] / "build/release/snapshard")
    add("--faults", default="", help="a regular expression that selects faults by name")
    add("--fault-duration", type=float, default=2, help="the least seconds that a fault lasts")
    add("--random-minutes", type=float, help="apply faults in random order, for random durations")
    add("--seed", type=int, default=1, help="determines the order, targets and durations")
    add("--isolate", action=argparse.BooleanOptionalAction, default=True,
        help="give each host a network namespace, and each node a file system")
    add("--shared-hosts", type=int, choices=[3, 6], nargs="?", const=3,
        help="put the nodes on that many hosts, so that they share relays; with 6, the data nodes "
             "have three of their own")
    add("--zones", action="store_true",
        help="configure three zones, with all primaries in one, and add the faults of a zone")
    add("--resizes", action="store_true",
        help="instead of the other faults, run resizes with a fault at each step")
    add("--setting", action="append", default=[], help="KEY=VALUE, a top-level key of cluster.toml")
    add("--port", type=int, default=7432, help="the first port on each host")
    add("--coordinators", type=int, default=3)
    add("--accounts", type=int, default=200_000, help="of the load generator")
    add("--rate", type=int, default=3000, help="the load generator's transactions per second")
    add("--connections", type=int, default=300, help="of the load generator")
    add("--load-duration", type=int, default=90, help="seconds of each run of the load generator")
    add("--pause", type=float, default=0.02, help="passed to record.py")
    options = parser.parse_args(namespace=argparse.Namespace(groups=GROUP_COUNT))
    options.output = options.output.resolve()
    return options


def main():
    options = parse_options()
    if options.isolate and os.getpid() != 1:
        # The kernel ends every process of the new PID namespace when this one exits.
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child",
                              "--mount-proc", sys.executable, *sys.argv])
    options.output.mkdir(parents=True)
    testbed = Testbed(options)
    try:
        testbed.create_cluster()
        record_history(options, testbed)
    finally:
        testbed.stop(testbed.nodes)
        history_paths = [*options.output.glob("*.jsonl"), *options.output.glob("history/*.jsonl")]
        is_valid = check_history(history_paths)
    for image_file in testbed.directory.glob("*.img"):
        image_file.unlink()
    shutil.rmtree(testbed.directory / "data", ignore_errors=True)
    sys.exit(0 if is_valid else 1)


if __name__ == "__main__":
    main()
