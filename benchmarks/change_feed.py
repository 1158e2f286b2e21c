#!/usr/bin/python3
"""Runs the wallet at its peak without a publication, with one, and with a consumer that discards
its changes. Prints the throughput, the CPU time and the consumer's lag."""

import argparse
import json
import socket
import struct
import subprocess
import sys
import time

import psycopg

from local_cluster import Json, LocalCluster
from processes import measure_cpu_seconds
from wallet_cluster import add_wallet_options, start_loaded_cluster

POSTGRESQL_EPOCH_SECONDS = 946684800
COMMIT_PREFIX = b"d\0\0\0\x37w"  # The size of a Commit in its XLogData.
COMMIT_FORMAT = struct.Struct("!30xc9xQq")  # The type, the end position and the time.


def send_message(stream: socket.socket, message_type: bytes, body: bytes) -> None:
    stream.sendall(message_type + struct.pack("!i", len(body) + 4) + body)


def consume_changes(url: str, load: "subprocess.Popen[bytes]") -> Json:
    """Reads until `load` has ended and the stream is idle. Samples one Commit of each read."""
    lags: list[float] = []
    byte_count = 0
    with psycopg.connect(url, replication="database", sslmode="disable") as connection:
        stream = socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        stream.settimeout(10)
        command = b"START_REPLICATION SLOT feed LOGICAL 0/0"
        send_message(stream, b"Q", command + b" (proto_version '1', publication_names 'feed')\0")
        start_time = commit_time = confirmation_time = time.time()
        while load.poll() is None or time.time() < commit_time + 0.9:
            data = stream.recv(1 << 18)
            byte_count += len(data)
            offset = data.find(COMMIT_PREFIX)
            if not 0 <= offset <= len(data) - COMMIT_FORMAT.size:
                continue
            message_type, lsn, time_us = COMMIT_FORMAT.unpack_from(data, offset)
            if message_type != b"C":
                continue
            commit_time = time.time()
            lags.append(commit_time - POSTGRESQL_EPOCH_SECONDS - time_us / 1e6)
            if commit_time > confirmation_time + 0.1:
                confirmation_time = commit_time
                send_message(stream, b"d", b"r" + struct.pack("!QQQ9x", lsn, lsn, lsn))
    lags.sort()
    return {
        "lag_p50_ms": round(1e3 * lags[len(lags) // 2]),
        "lag_max_ms": round(1e3 * lags[-1]),
        "stream_mb": byte_count >> 20,
        "stream_s": round(commit_time - start_time, 2),
    }


def run_load(cluster: LocalCluster, options: argparse.Namespace, mode: str) -> Json:
    url = cluster.list_urls()[0]
    servers = {"servers": [node["pid"] for node in cluster.list_nodes()]}
    arguments = ["--pipeline", "--warmup", 0, "--duration", options.duration, "--json", "--quiet"]
    arguments += ["--connections", options.connections, "--threads", options.threads]
    server_seconds = -measure_cpu_seconds(servers)["servers"]
    command = cluster.build_bench_command(*arguments, sslmode="disable")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        figures = consume_changes(url, load) if mode == "consumer" else {}
        result = json.loads(load.communicate()[0])
    server_seconds += measure_cpu_seconds(servers)["servers"]
    if mode == "backlog":
        figures = {"catch_up_s": consume_changes(url, load)["stream_s"]}
    return {
        "verdict": result["verdict"],
        "tps": round(result["tps"]),
        "server_us": round(1e6 * server_seconds / result["tps"] / options.duration, 1),
    } | figures


def run_round(options: argparse.Namespace, mode: str) -> Json:
    with start_loaded_cluster(options) as cluster:
        with psycopg.connect(cluster.list_urls()[0], autocommit=True) as connection:
            if mode != "none":
                connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
            if mode in ("consumer", "backlog"):
                connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        return run_load(cluster, options, mode)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=1_000_000, cache_size_mb=0)
    modes = ["none", "publication", "consumer", "backlog"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes,
                        help="with backlog, the consumer starts after the load")
    parser.add_argument("--duration", type=int, default=30, help="seconds")
    parser.add_argument("--connections", type=int, default=2000)
    parser.add_argument("--threads", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for mode in options.modes * options.rounds:
        figures = run_round(options, mode)
        print(f"mode={mode}", *(f"{name}={value}" for name, value in figures.items()), flush=True)
        if figures["verdict"] != "pass":
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
