#!/usr/bin/python3
"""Runs one client machine's share of a load of docs/benchmarking.md.

Give all client machines the same --start-at, and pass their files to `snapshard bench merge`."""

import argparse
import os
from pathlib import Path

from options import DEFAULT_BINARY, add_integer_options

# The options of each load, and its connections for each 1,000 transactions/s.
LOADS = {
    "pipelined": ("--pipeline", 134),
    "interactive": ("", 134),
    "read-committed": ("--isolation read-committed", 134),
    "in-flight": ("--profile B", 560),
    "zipf": ("--pipeline --zipf 0.99", 134),
    "fees": ("--pipeline --fee-accounts 10 --shared-accounts 10", 134),
    "merchant": ("--pipeline", 134),
}
MERCHANT_RATE_PER_CONNECTION = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY, help="the load generator")
    parser.add_argument("--url", required=True, help="of all coordinators, in the machines' order")
    parser.add_argument("--start-at", required=True, help="Unix time")
    parser.add_argument("--output", required=True, help="the result file")
    parser.add_argument("--machine-index", type=int, required=True, help="0 also runs the report")
    parser.add_argument("--spread", action="store_true", help="connect to every coordinator")
    add_integer_options(
        parser,
        ("--machines", 8, "client machines"),
        ("--rate", 60_000, "transactions/s of all machines"),
        ("--merchant-rate", 10_000, "further transfers/s into one account, for the load merchant"),
        ("--accounts", 4_000_000, "as loaded"),
        ("--connections", None, "of this machine; None is the load's default"),
        ("--response-timeout", 10, "seconds after which a client leaves a silent coordinator"),
        ("--threads", 2, "on this machine"),
        ("--duration", 30, "seconds"),
    )
    arguments = parser.parse_args()
    load_options, connection_factor = LOADS[arguments.load]
    rate = arguments.rate // arguments.machines
    options = {
        "url": arguments.url,
        "accounts": arguments.accounts,
        "rate": rate,
        "response-timeout": arguments.response_timeout,
        "connections": arguments.connections or rate * connection_factor // 1000,
        "threads": arguments.threads,
        "warmup": 3,
        "duration": arguments.duration,
        "start-at": arguments.start_at,
        "output": arguments.output,
        "report": "repeat" if arguments.machine_index == 0 else "none",
    }
    if not arguments.spread:
        options["prefer-url"] = arguments.machine_index % len(arguments.url.split())
    if arguments.load == "merchant":
        merchant_rate = arguments.merchant_rate // arguments.machines
        options["merchant-rate"] = merchant_rate
        options["merchant-connections"] = merchant_rate // MERCHANT_RATE_PER_CONNECTION
    command = [str(arguments.binary), "bench", "wallet", *load_options.split()]
    os.execv(command[0], command + [f"--{name}={value}" for name, value in options.items()])


if __name__ == "__main__":
    main()
