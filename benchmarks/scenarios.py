"""The schemas, data, pgbench scripts and checks of the workloads that wallet_pgbench.py runs."""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
INITIAL_BALANCE = 1_000_000


@dataclass(frozen=True)
class Scenario:
    directory: Path  # Has schema.sql, and a .pgbench file per script.
    script_weights: Mapping[str, int]  # The latency of the first is reported as the transfers'.
    account_table: str
    format_account: Callable[[int], str]  # Returns the COPY line of an account number.
    final_checks: list[str]  # Each query returns 0 after a correct run.

    def get_total_sql(self) -> str:
        return f"SELECT sum(balance), count(*) FROM {self.account_table}"


def format_wallet(number: int) -> str:
    wallet_id = hashlib.md5(str(number).encode()).hexdigest()
    handle = f"wallet-{number}@example.com"
    return f"{wallet_id}\t{handle}\t{INITIAL_BALANCE}\tEUR\t2026-01-01 00:00:00+00\n"


WALLET = Scenario(
    directory=BENCHMARK_DIRECTORY.parent / "examples" / "wallet",
    script_weights={"transfer": 30, "hold": 30, "balance": 30, "statement": 10},
    account_table="accounts",
    format_account=lambda number: f"{number}\t{INITIAL_BALANCE}\t{number % 16}\tactive\n",
    final_checks=["SELECT sum(amount) FROM ledger_entries"],
)

PAYMENTS = Scenario(
    directory=BENCHMARK_DIRECTORY / "payments",
    script_weights={"pay": 30, "split": 10, "profile": 30, "history": 15, "spending": 15},
    account_table="wallets",
    format_account=format_wallet,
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

SCENARIOS = {"wallet": WALLET, "payments": PAYMENTS}
