"""A coordinator that missed a `reload` silently loses a notification that directly follows the first LISTEN on the new coordinator.

Severity: promise
Trigger: ordinary fault
Promise: "A listener on any coordinator receives the notifications of committed transactions", or it is disconnected with 57P01 (docs/applications.md)
Expected: the notification or 57P01, as when 1 s passes between LISTEN and NOTIFY (the control).
Got: neither, until a later notification disconnects the listener.
Cause: LISTEN returns before the monitoring link of its loop is established, so CloseUnknownPeerLinks()
  (src/coordinator/session/host/session_directory.cc) has no link to close, and AcceptLink() does not know of the omitted notification.
Repeats: 3 of 4 runs; control 0 of 2. The NOTIFY must commit before the link's TLS handshake ends.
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
        for host in hosts[1:3]:
            shutil.copy(hosts[3].directory / "cluster.toml", host.directory)
            host.run_command("reload")
        hosts[3].run_command("start", "coordinator-1")
        hosts[3].run_command("wait", "--all")
        sender, listener = (support.connect(url.split("?")[0] + "?sslmode=require") for url in hosts[3].run_command("url").stdout.split())
        sender.execute("SELECT 1")
        payloads = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        try:
            listener.execute("LISTEN payments")
            if is_control:
                time.sleep(1)
            sender.execute("NOTIFY payments, '1'")
            support.wait_until(lambda: listener.execute("SELECT 1") and payloads, timeout_s=10)
        except psycopg.OperationalError as error:
            if "notifications from another coordinator may have been lost" not in str(error):
                raise
            return []
        return [] if payloads == ["1"] else [f"after 10 s, the connected listener has the payloads {payloads}; expected ['1']"]


support.run_reproduction(reproduce)
