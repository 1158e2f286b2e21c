"""If one coordinator's host misses the `reload` of add-coordinator, the new coordinator's listeners silently lose its notifications.

Severity: promise
Trigger: ordinary fault
Promise: "A listener on any coordinator receives the notifications of committed transactions", or it is disconnected with 57P01 (docs/applications.md)
Expected: the notification or 57P01. Members and managers accept a node that their configuration lacks, so all other SQL works without the reload.
Got: neither. `cluster wait --all` exits with 0, and `cluster status` on the host without the reload shows both coordinators as up.
Cause: PublishNotifications() (src/coordinator/session/host/session_directory.cc:95) sends only to the coordinators of the loaded configuration
  (src/cli/coordinator_role.cc:57), although it answers the new one's monitor link. pg_stat_activity omits that coordinator in the same way, without a warning.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import shutil
import time

import psycopg

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        operator_support.install_cluster(hosts, "--groups 1 --coordinators 1 --hosts host1,host2,host3 --coordinator-hosts host1")
        hosts[3].run_command("add-coordinator", "--host", "host4")
        for host in hosts[:3]:
            shutil.copy(hosts[3].directory / "cluster.toml", host.directory)
            if is_control or host is not hosts[0]:
                host.run_command("reload")
        hosts[3].run_command("start", "coordinator-1")
        if hosts[0].run_command("wait", "--all", "--timeout", 10, check=False).returncode != 0:
            return []  # The operator learns of the mistake.
        old_url, new_url = (url.split("?")[0] + "?sslmode=require" for url in hosts[3].run_command("url").stdout.split())
        payloads = []
        try:
            listener = support.connect(new_url)
            listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
            listener.execute("LISTEN payments")
            time.sleep(1)
            operator_support.run_statements(old_url, ["NOTIFY payments, '1'"])
            support.wait_until(lambda: listener.execute("SELECT 1") and payloads, timeout_s=10)
        except psycopg.OperationalError as error:
            # libpq keeps only the text of an error that an idle connection receives with its end.
            if "notifications from another coordinator may have been lost" not in str(error):
                raise
            return []
        return [] if payloads == ["1"] else [f"after 10 s, the connected listener has the payloads {payloads}; expected ['1']"]


support.run_reproduction(reproduce)
