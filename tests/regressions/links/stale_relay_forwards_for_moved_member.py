"""After a member's `host` is edited without raising `generation`, a relay that has not reloaded forwards for the old process, which stays a member.

Severity: loss
Trigger: operator action
Promise: P1, and docs/configuration.md: other nodes "accept only the process that answers there on `port`".
Expected: the members that have reloaded refuse the old process.
Got: they acknowledge a commit whose only second copy is on the old machine.
Cause: StreamLink::CheckPolicy() leaves the address check of a channel to the relays of its route, which use their own configuration.
Repeats: 2 of 2 runs. With --control, the old process is stopped.
"""

import time

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --manager-hosts host1,host2,host3 --coordinator-hosts host1 --groups 1 --coordinators 1")[0]
        operator_support.run_statements(url, ["CREATE TABLE payments (id int)"])
        if is_control:
            hosts[2].run_command("stop", "data-0-2")
        config_file = hosts[0].directory / "cluster.toml"
        prefix, header, suffix = config_file.read_text().partition("[nodes.data-0-2]")
        config_file.write_text(prefix + header + suffix.replace("host3", "host4", 1))
        operator_support.copy_configuration(hosts[0], hosts[:2])
        for host in hosts[:2]:
            host.run_command("reload")
        time.sleep(2)
        hosts[1].run_command("stop", "data-0-1", "--force")
        with support.connect(url) as connection:
            connection.pgconn.send_query(b"INSERT INTO payments VALUES (1)")
            time.sleep(6)
            connection.pgconn.consume_input()
            is_acknowledged = not connection.pgconn.is_busy() and connection.pgconn.get_result().command_tuples == 1
            connection.close()
        return ["a commit was acknowledged with the old data-0-2 as the only standby"] if is_acknowledged else []


support.run_reproduction(reproduce)
