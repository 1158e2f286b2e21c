"""A lost coordinator is removed and another is added, as documented. When the lost machine boots again, every transaction on the new coordinator fails.

Severity: hang
Trigger: ordinary fault
Promise: O12, P5
Expected: the removed coordinator is refused, as a replaced member is, and the new one keeps committing.
Got: 11 s after the old coordinator has started, 10 of 10 transactions that last 0.3 s fail with 40001 on the new one.
Cause: src/cluster/administration.cc:143 reuses the lowest free index, and coordinators have no generation. The old machine still has its cluster.toml,
in which it is coordinator-1, so a check of the host would not help. src/manager/manager_state.cc:48 lets each process end the other's sessions.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import time

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(5) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --coordinator-hosts host1,host4 --groups 1 --coordinators 2")[0]
        operator_support.run_statements(url, ["CREATE TABLE payments (id int)"])
        old_host, new_host = hosts[3:]
        old_host.send_signal(signal.SIGKILL)
        time.sleep(1)
        hosts[0].run_command("remove-coordinator", "coordinator-1")
        hosts[0].run_command("add-coordinator", "--host", new_host.name)
        for host in hosts[:3] + [new_host]:
            operator_support.copy_configuration(hosts[0], [host])
            host.run_command("reload")
        new_host.run_command("up", "--host", new_host.name)
        new_host.run_command("wait")
        if not is_control:
            old_host.run_command("up", "--host", old_host.name, check=False)  # As its systemd unit does at boot.
        time.sleep(11)
        if old_host.list_pids():
            return ["the removed coordinator still runs"]
        outcome_counts = operator_support.count_transaction_outcomes(new_host.run_command("url").stdout.split()[1], "INSERT INTO payments VALUES (1)")
        return [f"outcomes of 10 transactions on the new coordinator: {outcome_counts}"] if outcome_counts["committed"] < 8 else []


support.run_reproduction(reproduce)
