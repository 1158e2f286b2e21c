"""After `replace-member` and `reload` on every host, the old machine comes back and serves as a member again, instead of being refused and exiting.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: O13
Expected: "If the old machine comes back, its peers refuse it and it exits."
Got: it still runs after 20 s, and a commit is acknowledged with the replaced member as its only second copy.
Cause: src/cli/member_role.cc:131 reads the generations only at a start, and src/cli/node_process.cc:180 does not pass them on. The peers learn
the new generation only from the new member's Hello (src/replication/raft.cc:150), so until step 3 of the procedure they accept the old one.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(7) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --manager-hosts host4,host5,host6 --groups 1 --coordinators 1")[0]
        operator_support.run_statements(url, ["CREATE TABLE payments (id int)"])
        old_host, new_host = hosts[2], hosts[6]
        old_host.send_signal(signal.SIGKILL)
        hosts[0].run_command("replace-member", "data-0-2", "--host", new_host.name)
        for host in hosts:
            if host is not old_host:
                operator_support.copy_configuration(hosts[0], [host])
                host.run_command("reload")
        if is_control:  # The new member starts before the old machine returns.
            new_host.run_command("start", "data-0-2")
            hosts[0].run_command("wait", "--all")
        old_host.run_command("up", "--host", old_host.name, check=False)
        if support.wait_until(lambda: not old_host.list_pids(), 20):
            return []
        hosts[1].run_command("stop", "data-0-1")
        outcome = operator_support.fetch_outcome(url, "SET statement_timeout = 10000; INSERT INTO payments VALUES (1)")
        return [f"the replaced data-0-2 still runs after 20 s; an INSERT with it as the only standby: {outcome or 'acknowledged'}"]


support.run_reproduction(reproduce)
