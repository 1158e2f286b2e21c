"""After `encrypt_node_links = true` and a successful `cluster reload` on every host, rows still cross the network in plain text.

Severity: security
Trigger: operator action
Promise: O6, S2
Expected: soon after the reload, no row is readable in the packets between hosts.
Got: 20 s after the reload, 60 packets for 20 INSERTs hold the inserted value.
Cause: src/cli/network_loop.cc:12 reads the key only when it opens a connection, and src/cli/node_process.cc:180 closes none. The trunks between
hosts live until a node stops. The acceptor never requires encryption either: it follows the connector's flag.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import contextlib
import socket
import time

import operator_support
import support

ETH_P_ALL = 3
MARKER = "card-4000123412341234"


def reproduce(is_control):
    with operator_support.create_hosts(3) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 1 --coordinators 1", encrypt_node_links=is_control)[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE cards (id int, number text)")
        for host in hosts:
            operator_support.write_settings(host.directory, encrypt_node_links=True)
            host.run_command("reload")
        time.sleep(20)
        capture_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        capture_socket.bind((hosts[1].name, 0))  # The bridge's interface to host2.
        capture_socket.setblocking(False)
        packet_count = 0
        for card_id in range(20):
            connection.execute("INSERT INTO cards VALUES (%s, %s)", [card_id, MARKER])
            with contextlib.suppress(BlockingIOError):
                while True:
                    packet_count += MARKER.encode() in capture_socket.recv(1 << 16)
        return [f"{packet_count} packets to host2 hold a row in plain text, 20 s after the reload"] if packet_count else []


support.run_reproduction(reproduce)
