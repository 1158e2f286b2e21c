"""Random reports have PostgreSQL's results with parallel plans and a small work_mem together."""

import pytest

from case_file import Case
from differential import compare_sessions, execute_case
from report_generator import ReportGenerator
from support.grammar import get_seeds

pytestmark = pytest.mark.xdist_group("random_reports")

REPORT_COUNT = 100


@pytest.mark.parametrize("seed", get_seeds(2))
def test_random_reports(seed, cluster, postgresql_url):
    generator = ReportGenerator(seed)
    with compare_sessions(cluster.get_urls()[0], postgresql_url, "hashed") as comparison:
        for statement in generator.generate_setup():
            assert comparison.run_case(Case("setup", statement)).sqlstate is None, statement
        # The keys that divide a scan among tasks are sampled from stored rows, which this awaits.
        cluster.run("verify")
        parallel_count = nonempty_count = 0
        for _ in range(REPORT_COUNT):
            settings, report = generator.generate_settings(), generator.generate_report()
            assert execute_case(comparison.connection, Case("", settings)).sqlstate is None
            plan = execute_case(comparison.connection, Case("", f"EXPLAIN {report}")).rows
            parallel_count += any(b"Parallel" in line for line, in plan)
            expected = comparison.run_case(Case(settings, report, compares_modifiers=False))
            assert expected.sqlstate is None, f"{report}: {expected.message}"
            nonempty_count += bool(expected.rows)
        print(f"{parallel_count=}, {nonempty_count=}")
        assert min(parallel_count, nonempty_count) > REPORT_COUNT / 2
        comparison.run_case(Case("cleanup", "DROP TABLE entries, events, history, accounts, "
                                            "payments, merchants"))
