import contextlib

import psycopg
import pytest

from support.cluster import run_cluster
from support.postgresql import run_postgresql
from support.sanitizers import collect_sanitizer_reports


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Under --dist loadgroup, one worker runs all tests of an xdist_group.

    Long tests name their group and start first. Any other test's group is its module.
    """
    items.sort(key=lambda item: item.get_closest_marker("xdist_group") is None)
    for item in items:
        if item.get_closest_marker("xdist_group") is None:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture(scope="session")
def sanitizer_reports():
    with collect_sanitizer_reports() as reports:
        yield reports


@pytest.fixture(autouse=True)
def check_sanitizer_reports(sanitizer_reports):
    """Fails the test during which a process wrote a report."""
    yield
    sanitizer_reports.assert_no_new_reports()


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Returns start(groups=2, coordinators=2, event_loops=2), for a test's own clusters."""
    with contextlib.ExitStack() as stack:
        yield lambda **shape: stack.enter_context(
            run_cluster(tmp_path_factory.mktemp("cluster"), **shape)
        )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three groups and two coordinators, shared by a module's tests. They must not stop nodes."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), groups=3) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def connection(cluster):
    """An autocommit connection to the shared cluster."""
    with contextlib.closing(cluster.connect()) as opened_connection:
        yield opened_connection


@pytest.fixture(scope="module")
def postgresql_url():
    """The URL of a PostgreSQL server that a module's tests share."""
    with run_postgresql() as url:
        yield url


@pytest.fixture
def postgresql_connection(postgresql_url):
    with contextlib.closing(psycopg.connect(postgresql_url, autocommit=True)) as opened_connection:
        yield opened_connection
