"""The schemas, data, pgbench scripts and checks of the workloads that wallet_pgbench.py runs."""

import functools
import hashlib
import os
import tempfile
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from commands import BenchmarkError, build_psql_command, run_command, run_sql

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
INITIAL_BALANCE = 1_000_000
TPCC_DIRECTORY = BENCHMARK_DIRECTORY / "tpcc"
CUSTOMERS_PER_WAREHOUSE = 30_000


@dataclass(frozen=True)
class Scenario:
    directory: Path  # Has schema.sql, and a .pgbench file per script.
    script_weights: Mapping[str, int]  # The latency of the first is reported as the transfers'.
    account_table: str
    load_rows: Callable[[str, int], float]  # Takes a URL and an account count; returns seconds.
    total_sql: str  # The report. It returns a total and the number of accounts.
    final_checks: list[str]  # Each query returns 0 after a correct run.
    total_per_account: int = INITIAL_BALANCE
    isolation_level: str | None = None  # Of pgbench's sessions. None is the system's default.


def copy_accounts(
    table: str, format_line: Callable[[int], str], url: str, account_count: int
) -> float:
    """Returns the seconds of the client-side COPY alone."""
    with tempfile.NamedTemporaryFile("w", suffix=".tsv") as rows:
        rows.writelines(map(format_line, range(1, account_count + 1)))
        rows.flush()
        start_time = time.monotonic()
        run_sql(url, f"\\copy {table} from '{rows.name}'")
        return time.monotonic() - start_time


def load_warehouses(url: str, customer_count: int) -> float:
    warehouse_count, remainder = divmod(customer_count, CUSTOMERS_PER_WAREHOUSE)
    if remainder != 0:
        raise BenchmarkError(f"--accounts must be a multiple of {CUSTOMERS_PER_WAREHOUSE} for tpcc")

    def load_warehouse(warehouse_id: int) -> None:
        script = TPCC_DIRECTORY / "load_warehouse.sql"
        run_command(*build_psql_command(url), "-v", f"warehouse={warehouse_id}", "-f", script)

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(load_warehouse, range(1, warehouse_count + 1)))
    return time.monotonic() - start_time


def format_account(number: int) -> str:
    return f"{number}\t{INITIAL_BALANCE}\t{number % 16}\tactive\n"


def format_wallet(number: int) -> str:
    wallet_id = hashlib.md5(str(number).encode()).hexdigest()
    handle = f"wallet-{number}@example.com"
    return f"{wallet_id}\t{handle}\t{INITIAL_BALANCE}\tEUR\t2026-01-01 00:00:00+00\n"


WALLET = Scenario(
    directory=BENCHMARK_DIRECTORY.parent / "examples" / "wallet",
    script_weights={"transfer": 30, "hold": 30, "balance": 30, "statement": 10},
    account_table="accounts",
    load_rows=functools.partial(copy_accounts, "accounts", format_account),
    total_sql="SELECT sum(balance), count(*) FROM accounts",
    final_checks=["SELECT sum(amount) FROM ledger_entries"],
)

PAYMENTS = Scenario(
    directory=BENCHMARK_DIRECTORY / "payments",
    script_weights={"pay": 30, "split": 10, "profile": 30, "history": 15, "spending": 15},
    account_table="wallets",
    load_rows=functools.partial(copy_accounts, "wallets", format_wallet),
    total_sql="SELECT sum(balance), count(*) FROM wallets",
    final_checks=[
        f"""SELECT count(*) FROM wallets
            LEFT JOIN (SELECT wallet_id, sum(amount) FROM postings GROUP BY 1) p ON wallet_id = id
            WHERE balance <> {INITIAL_BALANCE} + coalesce(sum, 0)""",
        """SELECT count(*) FROM payments
           FULL JOIN (SELECT reference, count(*), sum(amount), min(amount) FROM postings GROUP BY 1)
             p USING (reference)
           WHERE (count, sum, min) IS DISTINCT FROM
                 (coalesce((metadata ->> 'shares')::int, 1) + 1, 0, -amount)""",
    ],
)

TPCC = Scenario(
    directory=TPCC_DIRECTORY,
    script_weights=dict(new_order=45, payment=43, order_status=4, delivery=4, stock_level=4),
    account_table="customer",
    load_rows=load_warehouses,
    total_sql="""SELECT sum(c_ytd_payment) - (SELECT sum(w_ytd) FROM warehouse), count(*)
                 FROM customer""",
    final_checks=(TPCC_DIRECTORY / "checks.sql").read_text().split("\n\n"),
    total_per_account=0,
    isolation_level="read committed",
)

SCENARIOS = {"wallet": WALLET, "payments": PAYMENTS, "tpcc": TPCC}
