"""`snapshard backup` logs in as the superuser through a TLS proxy with another certificate, and the proxy reads every row; libpq's login with the same URL fails.

Open: see the known issues in README.md.
Severity: security
Trigger: rare fault
Promise: S1
Expected: with `sslmode=require`, which `cluster url` prints, channel binding fails the login, as it does for libpq.
Got: the backup exits with 0, and the proxy has seen a row in plain text.
Cause: src/pgclient/connector.cc:91 always selects SCRAM-SHA-256, never SCRAM-SHA-256-PLUS, and line 74 verifies no certificate without `sslrootcert`.
Line 82 also accepts AuthenticationOk without any exchange. `restore`, `bench` and `cluster verify` share this code; `verify` has no option for a root certificate.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import asyncio
import ssl
import threading

import operator_support
import support

MARKER = "card-4000123412341234"


async def run_proxy(port, target_port, directory, received_bytes, is_listening):
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory / "proxy.crt", directory / "proxy.key")
    client_context = ssl.create_default_context(cafile=directory / "server.crt")

    async def forward_bytes(reader, writer):
        while data := await reader.read(1 << 16):
            received_bytes.extend(data)
            writer.write(data)
        writer.close()

    async def handle_client(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
        server_writer.write(await client_reader.readexactly(8))  # SSLRequest.
        answer = await server_reader.readexactly(1)
        await server_writer.start_tls(client_context, server_hostname="127.0.0.1")
        client_writer.write(answer)
        await client_writer.start_tls(server_context)
        await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer), return_exceptions=True)

    server = await asyncio.start_server(handle_client, "127.0.0.1", port)
    is_listening.set()
    await server.serve_forever()


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [f"CREATE TABLE cards AS SELECT '{MARKER}' AS number"])
        operator_support.run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=proxy",
                                     "-keyout", cluster.directory / "proxy.key", "-out", cluster.directory / "proxy.crt")
        sql_port, proxy_port = support.arguments.port, support.arguments.port + 100
        received_bytes, is_listening = bytearray(), threading.Event()
        threading.Thread(target=asyncio.run, args=(run_proxy(proxy_port, sql_port, cluster.directory, received_bytes, is_listening),), daemon=True).start()
        assert is_listening.wait(10)
        cluster.urls = [cluster.urls[0].replace(f":{sql_port}/", f":{proxy_port}/") + "?sslmode=require"]
        if is_control:
            print("libpq:", operator_support.fetch_outcome(cluster.urls[0], "TABLE cards"))
        else:
            print("backup exit status:", operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup").returncode)
        return ["the proxy has read a row"] if MARKER.encode() in received_bytes else []


support.run_reproduction(reproduce)
