#!/usr/bin/python3
"""Starts Snapshard and PostgreSQL, and runs compare_queries.py on the files of reports."""

import argparse
import subprocess
import sys
from pathlib import Path

from servers import start_postgres, start_snapshard

DIRECTORY = Path(__file__).parent
ROW_COUNTS = {"finance_reports.sql": 30000, "report_families.sql": 40000, "large_joins.sql": 10**6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DIRECTORY.parent / "build/release/snapshard")
    parser.add_argument("--port", type=int, default=7600, help="the first of about 50")
    options = parser.parse_args()
    cluster_options = ["--groups", 4, "--coordinators", 1, "--port", options.port + 1]
    with (
        start_postgres(options.port, 0, {"shared_buffers": "1GB"}) as postgres,
        start_snapshard(options.binary.resolve(), *cluster_options) as snapshard,
    ):
        urls = [server.with_sslmode("disable").urls[0] for server in (snapshard, postgres)]
        for name, row_count in ROW_COUNTS.items():
            arguments = ["--file", str(DIRECTORY / name), "--accounts", str(row_count)]
            subprocess.run(
                [sys.executable, DIRECTORY / "compare_queries.py", *urls, *arguments], check=True
            )


if __name__ == "__main__":
    main()
