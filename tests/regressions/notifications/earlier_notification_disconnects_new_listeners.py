"""Listeners on a newly added coordinator are disconnected with 57P01 for up to 5 s after a NOTIFY that preceded that coordinator.

Severity: promise
Trigger: rare use
Promise: F13. docs/applications.md disconnects listeners after a failure, or if a coordinator "has missed the `reload`".
Expected: the listener stays connected, as without the earlier NOTIFY (the control).
Got: FATAL 57P01, "notifications from another coordinator may have been lost", also for each new connection in those 5 s.
Cause: AddMonitoringLink() (src/coordinator/session/host/session_directory.cc) compares the peer with the receivers of the last notification.
  A `reload` does not update `notified_indexes_`, so the peer counts as unknown until the next notification or kNotificationReplyTimeout.
Repeats: whenever the LISTEN follows the NOTIFY within 5 s.
"""

import shutil
import time

import operator_support
import support
from commit_support import run_query_string


def connect_to_coordinator(host, coordinator_index):
    return support.connect(host.run_command("url").stdout.split()[coordinator_index].split("?")[0] + "?sslmode=require")


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        operator_support.install_cluster(hosts, "--groups 1 --coordinators 1 --hosts host1,host2,host3 --coordinator-hosts host1")
        sender = connect_to_coordinator(hosts[0], 0)
        hosts[3].run_command("add-coordinator", "--host", "host4")
        if not is_control:
            sender.execute("NOTIFY payments")
        for host in hosts[:3]:
            shutil.copy(hosts[3].directory / "cluster.toml", host.directory)
            host.run_command("reload")
        hosts[3].run_command("start", "coordinator-1")
        hosts[3].run_command("wait", "--all")
        listener = connect_to_coordinator(hosts[3], 1)
        listener.execute("LISTEN payments")
        time.sleep(1)
        response = run_query_string(listener, "SELECT 1")
        return [f"the listener got {response.sqlstate}: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
