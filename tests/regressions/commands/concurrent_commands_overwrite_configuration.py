"""Concurrent membership commands overwrite each other's changes of cluster.toml.

Severity: promise
Trigger: operator action (--control runs the commands one after another)
Promise: O13
Expected: each command exits with 0, and the file has every change.
Got: the file lacks the change of a command that exited with 0.
Cause: each command read, changed and replaced the file without a lock.
"""

import tomllib
from concurrent.futures import ThreadPoolExecutor

import support

MEMBERS = ["data-0-2", "data-1-2", "data-2-2"]


def reproduce(is_control):
    with support.start_cluster(group_count=len(MEMBERS)) as cluster:
        for member in MEMBERS:
            cluster.run_command("stop", member)
        commands = [("remove-coordinator", "coordinator-1"), ("add-coordinator", "--host", "127.0.0.1")]
        commands += [("replace-member", member, "--host", "127.0.0.1") for member in MEMBERS]
        with ThreadPoolExecutor(1 if is_control else len(commands)) as pool:
            results = list(pool.map(lambda command: cluster.run_command(*command, check=False), commands))
        nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["nodes"]
    violations = [result.stderr for result in results if result.returncode != 0]
    violations += [f"{member} was not replaced" for member in MEMBERS if nodes[member].get("generation") != 1]
    coordinators = [name for name in nodes if name.startswith("coordinator")]
    return violations + ([] if len(coordinators) == 2 else [f"expected 2 coordinators, got {coordinators}"])


support.run_reproduction(reproduce)
