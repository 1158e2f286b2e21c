#!/usr/bin/python3
"""Runs the wallet workload on a cluster of many hosts; see docs/benchmarking.md.

Every host has a copy of the cluster directory, and runs the same command with its own --host.
Each coordinator's clients run on its host, or on one of --client-hosts. The control host, which has
no node, loads the accounts and merges the results. Each host serves its log directory over HTTP,
read-only and without authentication, so use a private network."""

import argparse
import functools
import gzip
import http.client
import http.server
import json
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from host_samples import Node, record_samples, summarize_hosts

WARMUP_S = 3
LOGIN_TIME_S = 30
# How much later than another host one may start the command, or finish a step.
SKEW_TIMEOUT_S = 60
MAX_LOG_SIZE = 128 << 10


class FileServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.log_directory: Path = options.dir / "logs"
        self.log_directory.mkdir(mode=0o700, exist_ok=True)
        self.nodes_by_host: dict[str, list[Node]] = defaultdict(list)
        coordinator_hosts: dict[int, str] = {}
        config = tomllib.loads((options.dir / "cluster.toml").read_text())
        for name, node in config["nodes"].items():
            role, _, suffix = name.partition("-")
            self.nodes_by_host[node["host"]].append({**node, "name": name, "role": role})
            if role == "coordinator":
                coordinator_hosts[int(suffix)] = node["host"]
        self.client_hosts: list[str] = options.client_hosts or [
            host for _, host in sorted(coordinator_hosts.items())
        ]

    def run_snapshard(self, *arguments: object, **options: object) -> str:
        """Exit status 1 of `bench` is a failed check, which its output describes."""
        command = [str(argument) for argument in (self.options.binary, *arguments)]
        command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if result.returncode not in ((0, 1) if arguments[0] == "bench" else (0,)):
            raise SystemExit(f"error: {command[1:3]} exited with status {result.returncode}")
        return result.stdout

    def list_urls(self) -> list[str]:
        return self.run_snapshard("cluster", "url", "--passfile", dir=self.options.dir).split()

    def download_file(self, host: str, name: str, timeout_s: float = 0) -> bytes | None:
        """Retries for `timeout_s`, and then returns None."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                url = f"http://{host}:{self.options.http_port}/{name}"
                with urllib.request.urlopen(url, timeout=4) as reply:
                    return bytes(reply.read())
            except (OSError, http.client.HTTPException):
                if time.monotonic() >= deadline:
                    return None
                time.sleep(0.3)

    def download_files(
        self, hosts_by_name: dict[str, str], timeout_s: float = 0
    ) -> dict[str, bytes]:
        with ThreadPoolExecutor(128) as pool:
            contents = pool.map(
                lambda name: self.download_file(hosts_by_name[name], name, timeout_s), hosts_by_name
            )
        files = dict(zip(hosts_by_name, contents, strict=True))
        if missing_names := [name for name, content in files.items() if content is None]:
            print(f"warning: {len(missing_names)} files are missing, such as {missing_names[0]}")
        return {name: content for name, content in files.items() if content is not None}

    def publish_file(self, name: str, content: bytes) -> None:
        temporary_file = self.log_directory / f"{name}.tmp"
        temporary_file.write_bytes(content)
        temporary_file.rename(self.log_directory / name)

    def serve_files(self) -> None:
        """Starts this host's nodes, then samples and serves files until it is terminated."""
        options = self.options
        if nodes := self.nodes_by_host.get(options.host):
            self.run_snapshard("cluster", "up", "--create", dir=options.dir, host=options.host)
        arguments = (nodes or [], self.log_directory / f"{options.host}.samples")
        threading.Thread(target=record_samples, args=arguments, daemon=True).start()
        handler = functools.partial(
            http.server.SimpleHTTPRequestHandler, directory=str(self.log_directory)
        )
        address = (options.listen_host or options.host, options.http_port)
        FileServer(address, handler).serve_forever()

    def load_accounts(self) -> None:
        """On the control host: waits for all nodes, then loads and verifies the accounts."""
        self.run_snapshard("cluster", "wait", "--all", dir=self.options.dir, timeout=SKEW_TIMEOUT_S)
        urls = self.list_urls()
        print(
            self.run_snapshard(
                *("bench", "wallet", "--load"),
                url=" ".join(urls),
                accounts=self.options.accounts,
                load_connections=min(max(len(urls), 8), 32),
                duration=0,
            )
        )

    def run_steps(self) -> None:
        """On the control host and all clients' hosts: runs each of --steps."""
        for step in self.options.steps:
            if self.options.host == self.options.control_host:
                self.measure_step(step)
            elif self.options.host in self.client_hosts:
                self.run_clients(step)

    def run_clients(self, step: str) -> None:
        options = self.options
        index = self.client_hosts.index(options.host)
        rate = int(step.rpartition("-")[2]) / len(self.client_hosts)
        urls = self.list_urls()
        self.publish_file(f"{step}.{options.host}.ready", b"")
        start_time = self.download_file(options.control_host, f"{step}.start", 2 * SKEW_TIMEOUT_S)
        if start_time is None:
            raise SystemExit(f"error: {options.control_host} has not started the step {step}")
        output_file = self.log_directory / f"{step}.{options.host}.partial"
        output_file.touch()
        try:
            summary = self.run_snapshard(
                *("bench", "wallet", "--quiet", "--json", *options.bench_options.split()),
                *([f"--rate={rate}"] if rate else []),
                *([f"--prefer-url={index}"] if options.fail_over else []),
                url=" ".join(urls) if options.fail_over else urls[index],
                accounts=options.accounts,
                connections=options.connections,
                threads=options.threads,
                warmup=WARMUP_S,
                duration=options.duration,
                start_at=start_time.decode(),
                report="repeat" if index == 0 else "none",
                output=output_file,
            )
            self.publish_file(f"{step}.{options.host}.summary", summary.encode())
        except SystemExit as error:  # The other hosts wait for this one in the next step.
            print(error)
        output_file.rename(output_file.with_suffix(".result"))

    def measure_step(self, step: str) -> None:
        def download_client_files(suffix: str, timeout_s: int = SKEW_TIMEOUT_S) -> dict[str, bytes]:
            hosts_by_name = {f"{step}.{host}.{suffix}": host for host in self.client_hosts}
            return self.download_files(hosts_by_name, timeout_s)

        step_directory = self.options.output_dir / step
        step_directory.mkdir(parents=True)
        download_client_files("ready")
        start_time = round(time.time()) + self.options.login_time
        end_time = start_time + WARMUP_S + self.options.duration
        self.publish_file(f"{step}.start", str(start_time).encode())
        time.sleep(end_time - time.time())
        for name, content in download_client_files("result").items():
            if content:
                (step_directory / name).write_bytes(content)
        result_files = list(step_directory.iterdir())
        result = json.loads(self.run_snapshard("bench", "merge", "--json", *result_files))
        samples_by_host = {
            name.removesuffix(".samples"): [
                sample
                for sample in map(json.loads, content.splitlines())
                if start_time <= sample["time"] <= end_time
            ]
            for name, content in self.download_samples().items()
        }
        with gzip.open(step_directory / "samples.json.gz", "wt", compresslevel=3) as output:
            json.dump(samples_by_host, output)
        hosts = [
            (nodes[0]["role"] if (nodes := self.nodes_by_host.get(host)) else "client", samples)
            for host, samples in samples_by_host.items()
        ]
        result["hosts"] = summarize_hosts(hosts, start_time + WARMUP_S, end_time)
        result["clients"] = {
            name: json.loads(summary)["types"]["transfer"]
            for name, summary in download_client_files("summary", 0).items()
            if summary
        }
        (self.options.output_dir / f"{step}.json").write_text(json.dumps(result))
        print(f"{step}: {len(result_files)} of {len(self.client_hosts)} clients", end=", ")
        print(format_result(result), flush=True)

    def download_samples(self) -> dict[str, bytes]:
        hosts = [*self.nodes_by_host, *self.client_hosts]
        return self.download_files({f"{host}.samples": host for host in hosts})

    def verify_steps(self) -> None:
        """On the control host: checks the stored data against all steps, in one pass."""
        output = self.run_snapshard(
            *("bench", "merge", "--json", "--separate-runs"),
            *self.options.output_dir.glob("*/*.result"),
            url=self.list_urls()[-1],
        )
        (self.options.output_dir / "verified.jsonl").write_text(output)
        for line in output.splitlines():
            print(format_result(json.loads(line)))

    def collect_logs(self) -> None:
        """On the control host: saves the recent samples, and the end of each node's log."""
        logs = self.download_files(
            {
                f"{node['name']}.log": host
                for host, nodes in self.nodes_by_host.items()
                for node in nodes
            }
        )
        files = {name: log[-MAX_LOG_SIZE:] for name, log in logs.items()} | self.download_samples()
        self.options.output_dir.mkdir(parents=True, exist_ok=True)
        with gzip.open(self.options.output_dir / "logs.json.gz", "wt", compresslevel=3) as output:
            texts = {name: content.decode(errors="replace") for name, content in files.items()}
            json.dump(texts, output)


def format_result(result: dict[str, Any]) -> str:
    latency = result["types"]["transfer"]["latency_ms"]
    return (
        f"offered {result['settings']['rate']:.0f}/s, committed {result['tps']:.0f}/s, "
        f"transfer p50 {latency['p50']} ms, p99 {latency['p99']} ms, max {latency['max']} ms, "
        f"{result['failed']} failed, {result['unsent']} unsent, "
        f"{result['reports']['completed']} reports, {result['verdict']}"
    )


def main() -> None:
    commands = {
        "serve": Host.serve_files,
        "load": Host.load_accounts,
        "run": Host.run_steps,
        "verify": Host.verify_steps,
        "collect": Host.collect_logs,
    }
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:8} {command.__doc__}" for name, command in commands.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("command", choices=commands)
    parser.add_argument("--binary", default="snapshard")
    parser.add_argument("--dir", type=Path, required=True, help="the directory of cluster.toml")
    parser.add_argument("--host", required=True, help="this host's name in cluster.toml")
    parser.add_argument("--control-host", required=True)
    parser.add_argument("--listen-host", help="of the HTTP server; default: --host")
    parser.add_argument("--http-port", type=int, default=7400)
    parser.add_argument("--output-dir", type=Path, default=Path("results"))
    parser.add_argument("--accounts", type=int, default=4_000_000)
    parser.add_argument("--connections", type=int, default=800, help="of each coordinator")
    parser.add_argument("--client-hosts", nargs="+", help="one for each coordinator, in order")
    parser.add_argument("--threads", type=int, default=1, help="of each coordinator's clients")
    parser.add_argument("--fail-over", action="store_true", help="to other coordinators")
    parser.add_argument("--login-time", type=int, default=LOGIN_TIME_S, help="seconds per step")
    parser.add_argument("--duration", type=int, default=15, help="measured seconds of each step")
    parser.add_argument("--bench-options", default="--pipeline", help="for `bench wallet`")
    parser.add_argument(
        "--steps", nargs="+", default=[], help="distinct NAME-TOTAL_RATE; 0 is a closed loop"
    )
    options = parser.parse_args()
    commands[options.command](Host(options))


if __name__ == "__main__":
    main()
