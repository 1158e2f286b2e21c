"""Transactions with a NOTIFY on one coordinator block another one that has many idle sessions, although no session listens.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14; L3 (idle sessions are cheap); B2 (60,000 transactions/s on 8 coordinators)
Expected: a notification without a listener costs the other coordinator almost nothing, so its sessions are served and commit.
Got: at 8,000 notifying transactions a second, a loop with 15,000 idle sessions falls behind without limit. Its turns take seconds, the manager expires its session,
  and its open transactions fail. The senders are not slowed down, so the state lasts as long as their load. 8,000 idle sessions saturate the loop.
Cause: SessionServer::HandleRequest() (src/coordinator/session/session_server.cc:110) visits every session of the loop for every notifying transaction of the cluster,
  about 15 ns each, because there is no index of listeners. SessionDirectory::ServeRequest() (src/coordinator/session/host/session_directory.cc:224) posts each
  request that a read has delivered, so the next turn handles the whole backlog, and PublishNotifications() applies no backpressure.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import base64
import functools
import hashlib
import hmac
import resource
import socket
import struct
import subprocess
import urllib.parse

import stress_support
import support

IDLE_SESSION_COUNT = 15_000
TRANSACTIONS_PER_S = 8000
LOAD_DURATION_S = 15
MAX_LATENCY_S = 3


@functools.cache
def derive_client_key(password, salt, iteration_count):
    return hmac.digest(hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(iteration_count)), b"Client Key", "sha256")


def open_idle_session(url):
    """Logs in with a cached SCRAM key, because libpq would derive it for each session. Returns the socket."""
    address = urllib.parse.urlparse(url)
    client = socket.create_connection((address.hostname, address.port))

    def exchange_message(message_type, body):
        client.sendall(message_type + struct.pack("!I", len(body) + 4) + body)
        return client.recv(65536)

    exchange_message(b"", struct.pack("!I", 196608) + b"user\0snapshard\0database\0snapshard\0\0")
    client_first = b"n=,r=0123456789abcdef"
    server_first = exchange_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(client_first) + 3) + b"n,," + client_first)[9:]
    fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
    client_key, client_final = derive_client_key(address.password, fields[b"s"], fields[b"i"]), b"c=biws,r=" + fields[b"r"]
    signature = hmac.digest(hashlib.sha256(client_key).digest(), b",".join([client_first, server_first, client_final]), "sha256")
    response = exchange_message(b"p", client_final + b",p=" + base64.b64encode(bytes(left ^ right for left, right in zip(client_key, signature))))
    if not response.startswith(b"R"):
        raise RuntimeError(f"login failed: response={response!r}")
    return client


def reproduce(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with stress_support.start_single_loop_cluster(coordinator_count=2) as cluster:
        writer, probe = support.connect(cluster.urls[1]), stress_support.LatencyProbe(cluster.urls[1])
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)")
        writer.execute("INSERT INTO accounts SELECT id, 0 FROM generate_series(0, 100000) id")
        idle_sessions = [open_idle_session(cluster.urls[1]) for _ in range(IDLE_SESSION_COUNT)]
        writer.execute("BEGIN")
        writer.execute("UPDATE accounts SET balance = 1 WHERE id = 0")
        script_path = cluster.directory / "payment.sql"
        last_statement = "SELECT 1" if is_control else "NOTIFY payments"
        script_path.write_text(f"\\set id random(1, 100000)\nUPDATE accounts SET balance = balance + 1 WHERE id = :id \\; {last_statement};\n")
        probe.start()
        subprocess.run(["pgbench", "--no-vacuum", "--client=100", f"--rate={TRANSACTIONS_PER_S}", f"--time={LOAD_DURATION_S}", f"--file={script_path}", cluster.urls[0]],
                       check=True, capture_output=True, timeout=60)
        probe.stop_event.set()
        probe.join(60)
        violations = []
        if probe.max_latency_s > MAX_LATENCY_S or probe.is_alive():
            violations.append(f"SELECT 1 took {probe.max_latency_s:.1f} s on the coordinator with {len(idle_sessions)} idle sessions")
        if error := stress_support.try_execute(writer, "COMMIT"):
            violations.append(f"COMMIT of an unrelated transaction failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
