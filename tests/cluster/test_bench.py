"""Tests `snapshard bench` against PostgreSQL and Snapshard. Every check is shown to fail."""

import itertools
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import BINARY, REPOSITORY, run_snapshard
from support.intercepting_proxy import InterceptingProxy
from support.ports import reserve_ports

pytestmark = pytest.mark.xdist_group("bench")

BENCHMARK_DIRECTORY = REPOSITORY / "benchmarks"
sys.path.insert(0, str(BENCHMARK_DIRECTORY))
from commands import run_sql  # noqa: E402
from servers import Server, start_postgres  # noqa: E402
from wallet_pgbench import Workload, load_accounts, run_workload  # noqa: E402

ACCOUNT_COUNT = 2000
SHORT_RUN = f"--accounts {ACCOUNT_COUNT} --duration 1 --warmup 0 --connections 4 --threads 2"
# The portal and statement names in the Bind message of a COMMIT.
BIND_COMMIT = b"\0commit\0"


@pytest.fixture(params=["postgres", "snapshard"])
def urls(request):
    if request.param == "postgres":
        return [request.getfixturevalue("postgresql_url")] * 2
    return request.getfixturevalue("cluster").get_urls()


def run_bench(*arguments):
    return run_snapshard("bench", *arguments, check=False)


def run_bench_json(*arguments):
    process = run_bench(*arguments, "--json")
    assert process.stdout, process.stderr
    result = json.loads(process.stdout)
    assert process.returncode == (1 if result["verdict"] == "fail" else 0)
    return result


def run_wallet(urls, options=""):
    """Runs SHORT_RUN, in which `options` replace the options of the same name."""
    pairs = re.findall(r"(--\S+)(?: +([^-\s]\S*))?", f"{SHORT_RUN} {options}")
    arguments = filter(None, itertools.chain(*dict(pairs).items()))
    return run_bench_json("wallet", "--url", " ".join(urls), *arguments)


def merge_results(url, *files):
    return run_bench_json("merge", "--url", url, *files)


def get_failures(result):
    checks = result["checks"].items()
    return {name: check["first_failure"] for name, check in checks if check["state"] == "fail"}


def assert_passed(result):
    assert get_failures(result) == {}
    assert result["verdict"] == "pass"
    assert result["checks"]["acknowledged_writes"]["checked"] > 0


def count_written_rows(url):
    return sum(
        int(run_sql(url, f"SELECT count(*) FROM {table}")) for table in ("ledger_entries", "holds")
    )


@pytest.mark.parametrize(
    "options",
    [
        "",
        "--pipeline --processes 2 --report held",
        "--key-type uuid --amount-type numeric --transfer-accounts 5",
        "--key-type text --hot-set-drift 500 --rate 200",
        "--pipeline --zipf 0.99 --fee-accounts 20 --shared-accounts 5",
    ],
)
def test_run_passes_and_accounts_for_every_row(urls, options):
    result = run_wallet(urls, f"--load {options}")
    assert_passed(result)
    assert result["checks"]["report_totals"]["checked"] > 0
    assert result["checks"]["ledger"]["checked"] == ACCOUNT_COUNT
    assert result["checks"]["acknowledged_writes"]["checked"] == count_written_rows(urls[0])
    assert result["commits"] == result["series"][0]["tps"]


def test_load_b_subtracts_the_pause_and_measures_the_in_flight_list(urls):
    # The list includes the IDs that Snapshard reserves at a high rate of begins, which consecutive
    # reports and the simultaneous start of all connections would cause.
    options = "--load --profile B --pause-ms 1000 --connections 40 --duration 2"
    result = run_wallet(urls, f"{options} --report none --warmup 1")
    assert_passed(result)
    # Half of the pauses exceed 693 ms.
    assert result["latency_ms"]["p50"] < 400
    assert 5 <= result["in_flight"]["max"] <= 50


def test_merchant_is_reported_apart(urls):
    result = run_wallet(urls, "--load --merchant-rate 40 --merchant-connections 2")
    assert_passed(result)
    commit_counts = {name: row["commits"] for name, row in result["types"].items()}
    merchant_commit_count = commit_counts.pop("merchant")
    assert sum(commit_counts.values()) == result["commits"]
    sql = "SELECT count(*) FROM ledger_entries WHERE account_id = 1 AND amount > 0"
    assert 0 < merchant_commit_count <= int(run_sql(urls[0], sql))


def test_payouts_from_an_empty_account_are_declined_and_leave_no_rows(urls):
    run_wallet(urls, "--load --duration 0")
    run_sql(urls[0], build_transfer_sql(1, 2, 1000000))
    result = run_wallet(urls, "--merchant-rate 100 --merchant-connections 2 --merchant-payouts 90")
    assert_passed(result)
    assert result["types"]["merchant"]["declined"] > 0
    assert result["types"]["merchant"]["failed"] == result["unknown_outcomes"] == 0
    assert result["checks"]["acknowledged_writes"]["checked"] == count_written_rows(urls[0]) - 2


def test_simultaneous_and_repeated_runs_merge(urls, tmp_path):
    assert_passed(run_wallet(urls, "--load"))
    earlier_row_count = count_written_rows(urls[0])
    files = [tmp_path / "first", tmp_path / "second"]
    options = f"--start-at {time.time() + 3} --output"
    with ThreadPoolExecutor() as pool:
        parts = list(pool.map(lambda file: run_wallet(urls, f"{options} {file}"), files))
    assert [part["verdict"] for part in parts] == ["unverified"] * 2

    merged = merge_results(urls[0], *files)
    assert_passed(merged)
    assert merged["commits"] == merged["series"][0]["tps"] == sum(p["commits"] for p in parts)
    assert merged["latency_ms"]["max"] == max(part["latency_ms"]["max"] for part in parts)
    checked_count = merged["checks"]["acknowledged_writes"]["checked"]
    assert checked_count == count_written_rows(urls[0]) - earlier_row_count


def test_separate_runs_are_verified_in_one_pass(urls, tmp_path):
    run_wallet(urls, "--load --duration 0")
    files = [tmp_path / "first", tmp_path / "second"]
    parts = [run_wallet(urls, f"--output {file}") for file in files]
    assert run_bench_json("merge", files[0])["verdict"] == "unverified"

    def merge_separately():
        process = run_bench("merge", "--json", "--separate-runs", "--url", urls[0], *files[::-1])
        return process.returncode, [json.loads(line) for line in process.stdout.splitlines()]

    exit_status, runs = merge_separately()
    assert exit_status == 0
    for run, part in zip(runs, parts, strict=True):
        assert_passed(run)
        assert run["commits"] == part["commits"]
        assert run["checks"]["acknowledged_writes"]["checked"] == count_written_rows(urls[0])
    run_sql(urls[0], f"DELETE FROM holds WHERE {select_one_hold(urls[0])}")
    exit_status, runs = merge_separately()
    assert (exit_status, [run["verdict"] for run in runs]) == (1, ["fail", "fail"])


def test_loading_repeats_a_chunk_after_a_serialization_failure(urls):
    replacements = [b"DO $$ BEGIN RAISE EXCEPTION 'test' USING ERRCODE = '40001'; END $$\0"]

    def fail_first_copy(data):
        if b"COPY accounts FROM" not in data or not replacements:
            return data
        sql = replacements.pop()
        return b"Q" + (len(sql) + 4).to_bytes(4, "big") + sql

    with InterceptingProxy(urls[0], fail_first_copy) as proxy:
        assert run_wallet([proxy.url], "--load --duration 0")["verdict"] == "pass"
    assert not replacements


def add_to_balance(account_id, amount):
    return f"UPDATE accounts SET balance = balance + ({amount}) WHERE id = {account_id};"


def build_transfer_sql(payer_id, payee_id, amount):
    updates = add_to_balance(payer_id, -amount) + add_to_balance(payee_id, amount)
    entries = f"({payer_id}, 0, {-amount}), ({payee_id}, 0, {amount})"
    return f"{updates} INSERT INTO ledger_entries VALUES {entries}"


def undo_one_transfer(url):
    """Returns SQL that removes a transfer and leaves the data consistent."""
    condition = "transfer_id = " + run_sql(url, "SELECT min(transfer_id) FROM ledger_entries")
    entries = run_sql(url, f"SELECT account_id, -amount FROM ledger_entries WHERE {condition}")
    updates = [add_to_balance(*entry.split("|")) for entry in entries.split()]
    return "".join(updates) + f"DELETE FROM ledger_entries WHERE {condition}"


def select_one_hold(url):
    return "hold_id = " + run_sql(url, "SELECT min(hold_id) FROM holds")


CORRUPTIONS = {
    "created money": (
        lambda url: add_to_balance(7, 3),
        {"final_total": "hold 2000000003", "ledger": "account 7 differs from its ledger by 3"},
    ),
    "transfer without ledger entries": (
        lambda url: add_to_balance(7, 3) + add_to_balance(8, -3),
        {"ledger": "differs from its ledger"},
    ),
    "lost transfer": (undo_one_transfer, {"acknowledged_writes": "ledger entries with IDs"}),
    "lost hold": (
        lambda url: f"DELETE FROM holds WHERE {select_one_hold(url)}",
        {"acknowledged_writes": "holds with IDs"},
    ),
    "altered hold": (
        lambda url: f"UPDATE holds SET amount = amount + 1 WHERE {select_one_hold(url)}",
        {"acknowledged_writes": "with other values"},
    ),
    "extra account": (
        lambda url: "INSERT INTO accounts VALUES (0, 0, 0, 'active')",
        {"final_total": "2001 accounts", "ledger": "account 0"},
    ),
    "overdraft": (
        lambda url: "ALTER TABLE accounts DROP CONSTRAINT accounts_balance_check;"
        + build_transfer_sql(7, 8, 2000000),
        {"final_total": "account 7 has the negative balance"},
    ),
    "missing table": (
        lambda url: "DROP TABLE holds",
        dict.fromkeys(["final_total", "ledger", "acknowledged_writes"], "cannot read the tables"),
    ),
}


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corrupted_data_fails_exactly_its_checks(urls, tmp_path, corruption):
    build_sql, expected_failures = CORRUPTIONS[corruption]
    run_wallet(urls, f"--load --report none --output {tmp_path}/result")
    assert_passed(merge_results(urls[0], tmp_path / "result"))
    run_sql(urls[0], build_sql(urls[0]))
    failures = get_failures(merge_results(urls[0], tmp_path / "result"))
    assert failures.keys() == expected_failures.keys()
    for name, expected_text in expected_failures.items():
        assert expected_text in failures[name]


def test_wrong_report_total_and_missing_rows_fail_the_run(urls):
    run_wallet(urls, "--load --duration 0")
    run_sql(urls[0], "DELETE FROM accounts WHERE id > 1000")
    failures = get_failures(run_wallet(urls))
    assert "1000 accounts hold 1000000000" in failures["report_totals"]
    assert "expected" in failures["responses"]


def test_held_snapshot_that_moves_fails(urls):
    run_wallet(urls, "--load --duration 0")

    def end_transaction_before_report(data):
        if b"GROUP BY region" not in data:
            return data
        sql = b"ROLLBACK;" + data[5:]
        return b"Q" + (len(sql) + 4).to_bytes(4, "big") + sql

    with InterceptingProxy(urls[0], end_transaction_before_report) as proxy:
        result = run_wallet([proxy.url], "--report held")
    assert get_failures(result).keys() == {"held_snapshot"}


@pytest.mark.parametrize("mode", ["", "--pipeline"])
def test_unknown_outcomes_settle_exactly_once(urls, mode):
    run_wallet(urls, "--load --duration 0")
    actions = itertools.cycle(
        [InterceptingProxy.DROP_RESPONSE, None, InterceptingProxy.DROP_REQUEST, None, None]
    )

    def interrupt_commits(data):
        return BIND_COMMIT in data and next(actions) or data

    with InterceptingProxy(urls[0], interrupt_commits) as proxy:
        result = run_wallet([proxy.url], mode)
    assert_passed(result)
    assert result["reconnects"] >= result["unknown_outcomes"] > 0
    assert result["failed"] == result["unsettled_outcomes"] == 0
    assert result["checks"]["acknowledged_writes"]["checked"] == count_written_rows(urls[0])


def test_unsettled_outcomes_count_as_failed_and_not_as_wrong(postgresql_url):
    run_wallet([postgresql_url], "--load --duration 0")
    actions = itertools.cycle([InterceptingProxy.DROP_RESPONSE, None])

    def interrupt_commits(data):
        return BIND_COMMIT in data and next(actions) or data

    with InterceptingProxy(postgresql_url, interrupt_commits) as proxy:
        result = run_wallet([proxy.url], "--transaction-timeout 0.001")
    assert_passed(result)
    assert result["failed"] >= result["unsettled_outcomes"] > 0
    assert re.match(rf"{result['failed']} of \d+ transactions FAILED", result["warnings"][0])
    assert " RECONNECTS: " in result["warnings"][-1]
    assert result["checks"]["acknowledged_writes"]["checked"] < count_written_rows(postgresql_url)


def test_clients_return_to_their_preferred_server(postgresql_url):
    run_wallet([postgresql_url], "--load --duration 0")
    commit_times = []

    def drop_first_commit(data):
        if BIND_COMMIT not in data:
            return data
        commit_times.append(time.monotonic())
        return InterceptingProxy.DROP_REQUEST if len(commit_times) == 1 else data

    with InterceptingProxy(postgresql_url, drop_first_commit) as proxy:
        options = "--prefer-url 1 --connections 1 --rate 50 --report none --duration 11"
        result = run_wallet([postgresql_url, proxy.url], options)
    assert_passed(result)
    assert result["reconnects"] == 1
    assert commit_times[1] - commit_times[0] >= 5


def test_clients_leave_a_silent_server(postgresql_url):
    run_wallet([postgresql_url], "--load --duration 0")
    with InterceptingProxy(postgresql_url, lambda data: b"" if data[:1] == b"B" else data) as proxy:
        result = run_wallet([postgresql_url, proxy.url], "--response-timeout 2")
    assert_passed(result)
    assert result["reconnects"] >= 2
    assert result["failed"] == 0
    assert result["latency_ms"]["max"] >= 2000


def test_open_loop_charges_an_outage_to_every_scheduled_transaction(postgresql_url):
    run_wallet([postgresql_url], "--load --duration 0")
    has_stalled = threading.Event()

    def stall_once(data):
        if data[:1] == b"B" and not has_stalled.is_set():
            has_stalled.set()
            time.sleep(2.5)
        return data

    with InterceptingProxy(postgresql_url, stall_once) as proxy:
        result = run_wallet([proxy.url], "--rate 1000 --connections 1")
    assert result["verdict"] == "pass"
    assert result["commits"] == 0
    assert 800 < result["unsent"] < 1200
    assert re.fullmatch(r"(\d+) of \1 transactions were UNSENT: .*", *result["warnings"])
    assert result["latency_ms"]["p50"] > 1500
    assert [sample["p99_ms"] for sample in result["series"][:2]] == [None, None]


def test_tls_and_text_output():
    with reserve_ports(1) as port, start_postgres(port, standby_count=0, settings={}) as server:
        url = server.urls[0].replace("sslmode=disable", "sslmode=require")
        process = run_bench("wallet", "--url", url, "--load", *SHORT_RUN.split())
    assert process.returncode == 0, process.stderr
    assert f"loaded {ACCOUNT_COUNT} of {ACCOUNT_COUNT} accounts" in process.stderr
    assert re.search(r"\n\d+ tps, \d+ write tps, .* verdict: pass\n\Z", process.stdout)


def test_bad_input_gets_a_clear_error(postgresql_url, tmp_path):
    first, second, damaged = tmp_path / "first", tmp_path / "second", tmp_path / "damaged"
    run_wallet([postgresql_url], f"--load --output {first}")
    run_wallet([postgresql_url], f"--output {second}")
    damaged.write_bytes(first.read_bytes()[:-1])
    parts = urllib.parse.urlsplit(postgresql_url)
    wallet = ["wallet", "--url", postgresql_url, "--connections", 2]
    merge = ["merge", "--url", postgresql_url]
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        refusing_url = f"postgresql://user@127.0.0.1:{unused.getsockname()[1]}"
        for arguments, expected_error in [
            (["wallet", "--url", refusing_url, "--accounts", 100], "cannot connect to 127.0.0.1"),
            (["wallet", "--url", postgresql_url.replace(parts.password, "x")], "authentication"),
            (["wallet", "--url", parts._replace(path="/template1").geturl()], "--load"),
            (["wallet", "--url", f"{postgresql_url}?sslmode=require"], "does not accept TLS"),
            (["wallet", "--url", "localhost"], "invalid connection URL"),
            ([*wallet, "--rate", "nan"], "--rate: nan is not a number from"),
            ([*wallet, "--start-at", 1], "--start-at had passed"),
            ([*wallet, "--output", tmp_path / "missing" / "file"], "cannot write result file"),
            ([*merge, first, first], "the same run is given twice"),
            ([*merge, first, second], "the runs differ"),
            ([*merge, damaged], "is damaged"),
        ]:
            process = run_bench(*arguments)
            assert process.returncode > 1 and expected_error in process.stderr, process.stderr


def test_pgbench_comparison_reports_wrong_totals(postgresql_url):
    run_sql(postgresql_url, "DROP TABLE IF EXISTS accounts, ledger_entries, holds")
    load_accounts(postgresql_url, ACCOUNT_COUNT)
    run_sql(postgresql_url, add_to_balance(7, 1))
    workload = Workload(ACCOUNT_COUNT, 2, 1, "prepared", warmup_s=1, duration_s=1)
    result = run_workload(Server([postgresql_url], {"test": [os.getpid()]}), workload)
    assert result.wrong_total_count == result.report_count > 0
    assert not result.is_final_state_correct


@pytest.mark.parametrize("system", ["postgres", "snapshard"])
def test_comparison_script_prints_its_headline_last(system):
    options = (
        f"--only {system} --accounts 10000 --duration 1 --warmup 1 --threads 2 --groups 2 "
        "--postgres-clients 4 --snapshard-clients 4 --shared-buffers 32MB"
    )
    script = BENCHMARK_DIRECTORY / "compare_with_postgres.py"
    with reserve_ports(50) as port:
        command = [sys.executable, script, "--binary", BINARY, f"--port={port}", *options.split()]
        process = subprocess.run(command, capture_output=True, text=True, timeout=180)
    assert process.returncode == 0, process.stdout + process.stderr
    headline = rf"{system} [1-9]\d* tps at [1-9]\d* us/tx, 0 failed, 0 wrong totals"
    assert re.fullmatch(headline, process.stdout.splitlines()[-1])


def run_script(name, *arguments):
    command = [sys.executable, BENCHMARK_DIRECTORY / name, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=180)


def test_load_sweep_and_group_counts_are_plotted(tmp_path):
    options = "--rates 50 100 --clients pipelined --groups 1 --coordinators 1 " + SHORT_RUN
    with reserve_ports(50) as port:
        sweep = run_script("sweep_load.py", "--binary", BINARY, f"--port={port}", *options.split())
    assert sweep.returncode == 0, sweep.stderr
    assert re.findall(r"\npipelined,(\d+),", sweep.stdout) == ["50", "100"]
    (tmp_path / "load.csv").write_text(sweep.stdout)
    (tmp_path / "groups.csv").write_text("series,groups,committed_tps\nsmall,8,1000\n")
    assert run_script("plot_figures.py", *tmp_path.glob("*.csv")).returncode == 0
    assert ">pipelined<" in (tmp_path / "load.svg").read_text()
    assert ">small<" in (tmp_path / "groups.svg").read_text()

    (tmp_path / "groups.csv").write_text("series,groups\nsmall,8\n")
    process = run_script("plot_figures.py", tmp_path / "groups.csv")
    assert "no column 'committed_tps'" in process.stderr
