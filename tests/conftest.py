import contextlib

import psycopg
import pytest

from support.cluster import run_cluster
from support.postgresql import run_postgresql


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
