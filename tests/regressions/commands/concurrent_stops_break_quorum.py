"""Two `cluster stop` commands that run at once stop two members of one group, and both exit with 0.

Severity: promise
Trigger: operator error
Promise: "`cluster stop` refuses to stop a member that its group needs for a quorum" (docs/operations.md)
Expected: one command refuses, as when they run one after the other (the control).
Got: both succeed, and the group has no quorum.
Cause: StopNode() (src/cli/cluster_commands.cc) read the members' status and then sent SIGTERM. Nothing reserved the right to stop.
"""

import concurrent.futures

import support

MEMBER_NAMES = ["data-0-1", "data-0-2"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        cluster.run_command("wait", "--all")
        with concurrent.futures.ThreadPoolExecutor(1 if is_control else len(MEMBER_NAMES)) as executor:
            exit_statuses = list(executor.map(lambda name: cluster.run_command("stop", name, "--timeout", 1, check=False).returncode, MEMBER_NAMES))
        return [f"`cluster stop` has stopped both of {MEMBER_NAMES}"] if exit_statuses == [0, 0] else []


support.run_reproduction(reproduce)
