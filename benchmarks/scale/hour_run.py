#!/usr/bin/python3
"""Holds one snapshot for an hour of load on separate machines; see docs/benchmarking.md.

Every host has a copy of a new cluster directory, and runs the same command with its own --host.
The manager primary is killed after a third of the duration, and all nodes of the first data host
after two thirds. The first client host loads the accounts, verifies the stored data, and saves all
results, samples and logs in --output-dir. The nodes keep running. Each host serves its log
directory over HTTP, read-only and without authentication, so use a private network."""

import argparse
import contextlib
import functools
import http.client
import http.server
import json
import os
import signal
import threading
import time
import urllib.request
from pathlib import Path

from host_samples import Node, Sample, read_host_counters
from scale_run import LOGIN_TIME_S, SKEW_TIMEOUT_S, FileServer, Host, format_result

WARMUP_S = 10
SAMPLE_INTERVAL_S = 10
REPORT_INTERVAL_S = 10
RESTART_DELAY_S = 10
# For the initial load, one scan of the report, and the final verification.
SCAN_TIMEOUT_S = 900
# The managers' hosts read their role this long before the fault, so that no successor is killed.
ROLE_CHECK_LEAD_S = 2


def fetch_text(node: Node, path: str) -> str:
    url = f"http://{node['host']}:{node['metrics_port']}/{path}"
    with urllib.request.urlopen(url, timeout=2) as reply:
        return str(reply.read().decode())


def read_node_sample(node: Node) -> Sample:
    """Returns the resident memory, and every metric that has no labels."""
    lines = fetch_text(node, "metrics").splitlines()
    metrics = (line.split() for line in lines if not line.startswith("#") and "{" not in line)
    sample = {name.removeprefix("snapshard_"): round(float(text), 3) for name, text in metrics}
    process_id = json.loads(fetch_text(node, "status"))["pid"]
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return sample | {"rss_mib": page_count * os.sysconf("SC_PAGESIZE") >> 20}


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class HourHost(Host):
    def run_test(self) -> None:
        options = self.options
        nodes = self.nodes_by_host.get(options.host, [])
        handler = functools.partial(
            http.server.SimpleHTTPRequestHandler, directory=str(self.log_directory)
        )
        server = FileServer((options.listen_host or options.host, options.http_port), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        threading.Thread(target=self.record_samples, args=[nodes], daemon=True).start()
        if nodes:
            self.run_snapshard("cluster", "up", "--create", dir=options.dir, host=options.host)
        control_host = options.client_hosts[0]
        if options.host == control_host:
            self.load_accounts()
            self.publish_file("start", str(round(time.time()) + LOGIN_TIME_S).encode())
        start_time = int(self.require_file(control_host, "start", SCAN_TIMEOUT_S))
        if options.host in options.client_hosts:
            self.run_load(start_time)
        else:
            self.inject_faults(nodes, start_time + WARMUP_S)
        sleep_until(start_time + WARMUP_S + options.duration)
        if options.host == control_host:
            self.save_results()
            self.publish_file("end", b"")
            time.sleep(RESTART_DELAY_S)
        else:
            self.require_file(control_host, "end", 2 * SCAN_TIMEOUT_S)

    def require_file(self, host: str, name: str, timeout_s: float) -> bytes:
        content = self.download_file(host, name, timeout_s)
        if content is None:
            raise SystemExit(f"error: {host} has not published {name} within {timeout_s} s")
        return content

    def record_samples(self, nodes: list[Node]) -> None:
        with (self.log_directory / f"{self.options.host}.samples").open("a", buffering=1) as output:
            while True:
                time.sleep(-time.time() % SAMPLE_INTERVAL_S)
                host_sample = read_host_counters() | {"time": round(time.time())}
                node_samples = {}
                for node in nodes:
                    with contextlib.suppress(OSError, http.client.HTTPException):
                        node_samples[node["name"]] = read_node_sample(node)
                print(json.dumps(dict(host_sample, nodes=node_samples)), file=output)

    def run_load(self, start_time: int) -> None:
        options = self.options
        index = options.client_hosts.index(options.host)
        urls = self.list_urls()
        output_file = self.log_directory / f"{options.host}.partial"
        self.run_snapshard(
            *("bench", "wallet", "--pipeline"),
            url=" ".join(urls),
            prefer_url=index % len(urls),
            accounts=options.accounts,
            rate=options.rate / len(options.client_hosts),
            connections=options.connections,
            threads=2,
            warmup=WARMUP_S,
            duration=options.duration,
            start_at=start_time,
            report="held" if index == 0 else "none",
            report_interval=REPORT_INTERVAL_S,
            transaction_timeout=SCAN_TIMEOUT_S,
            output=output_file,
        )
        output_file.rename(output_file.with_suffix(".result"))

    def inject_faults(self, nodes: list[Node], measurement_start_time: int) -> None:
        def read_statuses(fault_time: float) -> list[Node]:
            sleep_until(fault_time - ROLE_CHECK_LEAD_S)
            return [json.loads(fetch_text(node, "status")) for node in nodes]

        fault_time = measurement_start_time + self.options.duration / 3
        for status in read_statuses(fault_time):
            if status["name"].startswith("manager-") and status["state"] == "primary":
                self.kill_and_restart([status], fault_time)
        fault_time += self.options.duration / 3
        if any(node["name"] == "data-0-0" for node in nodes):
            statuses = read_statuses(fault_time)
            data_statuses = [status for status in statuses if status["name"].startswith("data-")]
            self.kill_and_restart(data_statuses, fault_time)

    def kill_and_restart(self, statuses: list[Node], fault_time: float) -> None:
        sleep_until(fault_time)
        for status in statuses:
            os.kill(status["pid"], signal.SIGKILL)
            print(f"{time.time():.3f}: killed the {status['state']} {status['name']}", flush=True)
        time.sleep(RESTART_DELAY_S)
        self.run_snapshard("cluster", "up", dir=self.options.dir, host=self.options.host)

    def save_results(self) -> None:
        options = self.options
        options.output_dir.mkdir(parents=True, exist_ok=True)
        for host in options.client_hosts:
            content = self.require_file(host, f"{host}.result", SKEW_TIMEOUT_S)
            (options.output_dir / f"{host}.result").write_bytes(content)
        try:
            output = self.run_snapshard(
                *("bench", "merge", "--json", *options.output_dir.glob("*.result")),
                url=self.list_urls()[-1],
                transaction_timeout=SCAN_TIMEOUT_S,
            )
            (options.output_dir / "merged.json").write_text(output)
            print(format_result(json.loads(output)), flush=True)
        finally:
            self.collect_logs()

    def download_samples(self) -> dict[str, bytes]:
        hosts = [*self.nodes_by_host, *self.options.client_hosts]
        return self.download_files({f"{host}.samples": host for host in hosts}, SKEW_TIMEOUT_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="snapshard")
    parser.add_argument("--dir", type=Path, required=True, help="the directory of cluster.toml")
    parser.add_argument("--host", required=True, help="this host's name")
    parser.add_argument("--client-hosts", nargs="+", required=True, help="hosts without nodes")
    parser.add_argument("--listen-host", help="of the HTTP server; default: --host")
    parser.add_argument("--http-port", type=int, default=7400)
    parser.add_argument("--output-dir", type=Path, default=Path("results"))
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument("--rate", type=int, default=60_000, help="transactions/s of all clients")
    parser.add_argument("--connections", type=int, default=1000, help="of each client host")
    parser.add_argument("--duration", type=int, default=3600, help="measured seconds")
    HourHost(parser.parse_args()).run_test()


if __name__ == "__main__":
    main()
