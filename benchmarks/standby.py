#!/usr/bin/python3
"""Runs the wallet on a source with a standby, and then promotes that. Prints the standby's lag and
the time to its first write. The archive is an empty bucket of an S3-compatible server on loopback,
which each cluster reaches through a proxy that adds a round-trip time."""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path

import psycopg

from commands import run_command
from local_cluster import Json, LocalCluster
from wallet_cluster import add_wallet_options, start_loaded_cluster


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, writer.write, data)
    loop.call_later(delay_s, writer.close)


def start_proxy(location: str, round_trip_ms: int) -> str:
    """Returns `location` with the address of the proxy."""
    url = urllib.parse.urlsplit(location)
    delay_s = round_trip_ms / 2000

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(4 * delay_s)  # The handshakes of TCP and TLS.
        server_reader, server_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(
            forward_bytes(reader, server_writer, delay_s),
            forward_bytes(server_reader, writer, delay_s),
        )

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_client, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return url._replace(netloc=f"127.0.0.1:{server.sockets[0].getsockname()[1]}").geturl()


def measure_lag(source: LocalCluster, standby: LocalCluster, options: argparse.Namespace) -> Json:
    """The lag is the age of the time that the standby shows in a row which the source updates."""
    arguments = ["--pipeline", "--warmup", 0, "--duration", options.duration, "--json", "--quiet"]
    command = source.build_bench_command(
        *arguments, "--connections", options.connections, sslmode="disable"
    )
    lags: list[float] = []
    with (
        psycopg.connect(source.list_urls()[0], autocommit=True) as writer,
        psycopg.connect(standby.list_urls()[0], autocommit=True) as reader,
    ):

        def sample_lag() -> float:
            time.sleep(0.02)
            writer.execute("UPDATE heartbeat SET seconds = %s", [time.monotonic()])
            seconds: float = reader.execute("SELECT seconds FROM heartbeat").fetchall()[0][0]
            return time.monotonic() - seconds

        while sample_lag() > 1:
            pass
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            while load.poll() is None:
                lags.append(sample_lag())
            result = json.loads(load.communicate()[0])
    return {
        "verdict": result["verdict"],
        "tps": round(result["tps"]),
        "median_lag_s": round(statistics.median(lags), 2),
        "max_lag_s": round(max(lags), 2),
    }


def measure_promotion_seconds(standby: LocalCluster) -> float:
    """Also checks the rows of the promoted cluster."""
    with psycopg.connect(standby.list_urls()[0], autocommit=True) as connection:
        start_time = time.monotonic()
        connection.execute("SELECT pg_promote()")
        connection.execute("UPDATE heartbeat SET seconds = 0")
        seconds = time.monotonic() - start_time
    run_command(*standby.build_bench_command("--duration", 0, sslmode="disable"))
    standby.run_command("verify")
    return seconds


def run_round(options: argparse.Namespace) -> Json:
    location = f"{options.bucket_url}/{time.time_ns()}"
    credentials = ["--credentials-file", options.credentials_file]
    with start_loaded_cluster(options) as source:
        with psycopg.connect(source.list_urls()[0]) as connection:
            connection.execute("CREATE TABLE heartbeat AS SELECT 0::float8 AS seconds")
        source.restart_with_setting(
            "archive_credentials_file", str(options.credentials_file.resolve())
        )
        source.restart_with_setting("archive_location", start_proxy(location, options.source_ms))
        list_command = [source.binary, "archive", "list", location, *credentials]
        while subprocess.run(list_command, capture_output=True, check=False).returncode != 0:
            time.sleep(0.5)
        standby = LocalCluster(source.binary, source.directory.with_name("standby"))
        arguments = ["--dir", standby.directory, "--port", options.port + 400, *credentials]
        location = start_proxy(location, options.standby_ms)
        run_command(
            source.binary, "archive", "restore", location, *arguments, "--latest", "--standby"
        )
        try:
            standby.run_command("up")
            figures = measure_lag(source, standby, options)
            return figures | {"promotion_s": round(measure_promotion_seconds(standby), 2)}
        finally:
            standby.run_command("down")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_wallet_options(parser, account_count=1_000_000, cache_size_mb=256)
    parser.add_argument("--bucket-url", required=True, help="http://127.0.0.1:PORT/BUCKET")
    parser.add_argument("--credentials-file", type=Path, required=True)
    parser.add_argument("--source-ms", type=int, default=80, help="its round trip to the archive")
    parser.add_argument("--standby-ms", type=int, default=0, help="its round trip to the archive")
    parser.add_argument("--duration", type=int, default=60, help="seconds")
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.rounds):
        figures = run_round(options)
        print(*(f"{key}={value}" for key, value in figures.items()), flush=True)
        if figures["verdict"] != "pass":
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
