"""Runs benchmarks/tpcc on one warehouse. Every consistency check is shown to fail."""

import os
import sys

from support.cluster import REPOSITORY

sys.path.insert(0, str(REPOSITORY / "benchmarks"))
from commands import run_sql  # noqa: E402
from scenarios import CUSTOMERS_PER_WAREHOUSE, TPCC  # noqa: E402
from servers import Server  # noqa: E402
from wallet_pgbench import Workload, load_accounts, run_workload  # noqa: E402

# One for each query of checks.sql.
CORRUPTIONS = [
    "UPDATE warehouse SET w_ytd = w_ytd + 1",
    "UPDATE district SET d_next_o_id = d_next_o_id + 1",
    "UPDATE orders SET o_carrier_id = NULL WHERE o_id = 1",
    "UPDATE orders SET o_carrier_id = 1, o_ol_cnt = 0 WHERE o_id = 1",
    "UPDATE customer SET c_balance = c_balance + 1 WHERE c_id = 1",
    "UPDATE stock SET s_ytd = s_ytd + 1 WHERE s_i_id = 1",
]


def test_concurrent_transactions_keep_the_consistency_conditions(cluster):
    urls = cluster.get_urls()
    load_accounts(urls[0], CUSTOMERS_PER_WAREHOUSE, TPCC)
    workload = Workload(CUSTOMERS_PER_WAREHOUSE, 8, 2, "prepared", 1, 1, TPCC)
    result = run_workload(Server(urls, {"test": [os.getpid()]}), workload)
    assert result.is_correct(), result
    for corruption, check in zip(CORRUPTIONS, TPCC.final_checks, strict=True):
        run_sql(urls[0], corruption)
        assert run_sql(urls[0], check) != "0", corruption
