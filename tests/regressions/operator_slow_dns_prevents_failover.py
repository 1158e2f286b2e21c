"""While DNS answers take 3 s, writes never resume after a data primary's host is lost, although every name resolves and no address has changed.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: P5
Expected: writes resume within 10 s. (With a lost first name server, glibc's default delay is 5 s for each lookup.)
Got: no write succeeds for 45 s, when the script stops. With immediate answers, writes resume within 2 s.
Cause: src/net/tcp_stream.cc:73 resolves the name again for each connection attempt, and keeps no earlier result. The link's silence limit of
2 to 2.5 s includes that lookup, so each attempt is closed before its answer arrives, and the answer is discarded.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import socket
import struct
import threading
import time

import operator_support
import support


def serve_dns(server_socket, addresses, is_slow):
    """Answers every query: after 3 s while is_slow is set, and otherwise at once."""
    while True:
        query, client = server_socket.recvfrom(512)
        name_end = query.index(0, 12)
        address = addresses.get(query[13:13 + query[12]].decode())
        has_record = address is not None and query[name_end + 1:name_end + 3] == b"\0\1"
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address) if has_record else b""
        response = query[:2] + struct.pack("!5H", 0x8180, 1, has_record, 0, 0) + query[12:name_end + 5] + record
        threading.Timer(3 if is_slow.is_set() else 0, server_socket.sendto, (response, client)).start()


def reproduce(is_control):
    with operator_support.create_hosts(7) as hosts:
        addresses = {host.name: host.address for host in hosts}
        server_socket = socket.socket(type=socket.SOCK_DGRAM)
        server_socket.bind((operator_support.BRIDGE_ADDRESS, 53))
        is_slow = threading.Event()
        threading.Thread(target=serve_dns, args=(server_socket, addresses, is_slow), daemon=True).start()
        operator_support.replace_system_file("/etc/hosts", "127.0.0.1 localhost\n", hosts[0].directory.parent)
        operator_support.replace_system_file("/etc/resolv.conf", f"nameserver {operator_support.BRIDGE_ADDRESS}\n", hosts[0].directory.parent)
        url = operator_support.install_cluster(
            hosts, "--hosts host1,host2,host3 --manager-hosts host4,host5,host6 --coordinator-hosts host7 --groups 1 --coordinators 1")[0]
        operator_support.run_statements(url, ["CREATE TABLE payments (id int)", "INSERT INTO payments VALUES (0)"])
        time.sleep(5)
        if not is_control:
            is_slow.set()
        hosts[0].send_signal(signal.SIGKILL)
        start_time = time.monotonic()
        has_resumed = support.wait_until(lambda: operator_support.fetch_outcome(url, "SET statement_timeout = 1000; INSERT INTO payments VALUES (1)") == [], 45)
        outage_s = time.monotonic() - start_time
        print(f"has_resumed={has_resumed} outage_s={outage_s:.1f}")
        return [f"no write succeeded for {outage_s:.0f} s after the loss of host1"] if outage_s > 10 else []


support.run_reproduction(reproduce)
