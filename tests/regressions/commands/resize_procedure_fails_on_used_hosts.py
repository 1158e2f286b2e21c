"""On separate machines, a group cannot be added to used hosts, cancelled before its copy, or stopped by a reload.

Severity: needless failure
Trigger: operator action
Promise: docs/operations.md, Add or remove groups
Expected: each documented step succeeds.
Got: `up --create` and `cancel-resize` exit with 1, and one removed member keeps running.
Cause: `--create` prepared all nodes of the host, a cancellation needed a started resize, and only a peer stopped a removed member.
"""

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(3) as hosts:
        operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 1 --coordinators 1")
        expected_pids = {pid for host in hosts for pid in host.list_pids()}
        violations = []

        def run_step(host, *arguments):
            result = host.run_command(*arguments, check=False)
            if result.returncode != 0:
                violations.append(f"{arguments}: {result.stderr.strip()}")

        def change_groups(*arguments):
            run_step(hosts[0], *arguments)
            operator_support.copy_configuration(hosts[0], hosts)
            for host in hosts:
                run_step(host, "reload")

        def list_further_pids():
            return {pid for host in hosts for pid in host.list_pids()} - expected_pids

        if not is_control:
            change_groups("add-group", "--hosts", "host1,host2,host3")
            change_groups("cancel-resize")
            change_groups("add-group", "--hosts", "host1,host2,host3")
            for host in hosts:
                run_step(host, "up", "--host", host.name, "--create", "--first-group", 1)
            if violations:
                return violations
            run_step(hosts[0], "resize", "--groups", 2)
            change_groups("remove-group")
        if not support.wait_until(lambda: not list_further_pids()):
            violations.append(f"the removed members {list_further_pids()} still run")
        run_step(hosts[0], "verify")
        return violations


support.run_reproduction(reproduce)
