"""The hosts' agents, and the replacement of a host's members."""

import concurrent.futures
import itertools
import re
import shutil
import threading

import psycopg
import pytest

from support.agent_cluster import run_agent_cluster
from support.cluster import wait_until

MEMBER_HOSTS = ["127.0.0.21@a", "127.0.0.22@b", "127.0.0.23@c"]
COORDINATOR_HOST = "127.0.0.24@a"
TIMEOUT_S = 180


@pytest.fixture
def agents(tmp_path):
    with run_agent_cluster(tmp_path, MEMBER_HOSTS, COORDINATOR_HOST, voter_removal_delay_s=1,
                           replacement_delay_s=1) as cluster:
        yield cluster


@pytest.fixture
def sql_host(agents):
    """The coordinator's host. Rows are inserted during the test, and checked after it."""
    host = agents.hosts[-1]
    url = host.get_urls()[0]
    host.connect().execute("CREATE TABLE entries (id int PRIMARY KEY)")
    committed_ids, is_stopped = set(), threading.Event()

    def insert_rows():
        row_ids = itertools.count()
        while not is_stopped.wait(0.1):
            try:
                with psycopg.connect(url, autocommit=True) as connection:
                    while not is_stopped.wait(0.01):
                        row_id = next(row_ids)
                        connection.execute("INSERT INTO entries VALUES (%s)", [row_id])
                        committed_ids.add(row_id)
            except psycopg.Error:
                continue

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(insert_rows)
        try:
            wait_until(lambda: committed_ids)
            yield host
            count = len(committed_ids)
            wait_until(lambda: len(committed_ids) > count)
        finally:
            is_stopped.set()
        writer.result()
    assert committed_ids <= {row[0] for row in host.connect().execute("SELECT id FROM entries")}
    host.run("verify")


def wait_until_moved(sql_host, source):
    wait_until(lambda: not any(node["link_address"].startswith(f"{source.address}:")
                               for node in sql_host.get_nodes()), TIMEOUT_S)
    sql_host.wait_until_recovered()


def test_dead_hosts_are_replaced_within_their_zones(agents, sql_host):
    bootstrap_text = sql_host.config_file.read_text()
    other_zone_host = agents.add_host("127.0.0.25@d", 9)
    for number, dead_host in enumerate(agents.hosts[:2], 26):
        spare_host = agents.add_host(f"127.0.0.{number}{dead_host.argument[-2:]}", 2)
        members = dead_host.list_members()
        dead_host.kill_all_processes()
        wait_until_moved(sql_host, dead_host)
        assert spare_host.list_members() == members
    assert other_zone_host.list_directories() == []
    assert sql_host.config_file.read_text() == bootstrap_text

    # Both return with members that have a primary's log, and have missed every change.
    for dead_host in agents.hosts[:2]:
        dead_host.start_agent()
    wait_until(lambda: not any(host.list_directories() for host in agents.hosts[:2]), TIMEOUT_S)


def test_a_drain_moves_the_primaries_too_and_waits_for_room(agents, sql_host):
    source = agents.hosts[0]
    assert "has no host db9" in sql_host.run("drain-host", "db9", check=False).stderr
    wait_until(lambda: "no host of a permitted zone has room" in
               sql_host.run("drain-host", source.address, "--timeout", 1, check=False).stderr)
    target = agents.add_host("127.0.0.25@d", 2)
    assert "has no members" in sql_host.run("drain-host", source.address).stdout
    states = [node["state"] for node in target.get_local_nodes()]
    assert len(states) == 2 and set(states) <= {"standby", "primary"}
    wait_until(lambda: not source.list_directories())
    sql_host.run("activate-host", source.address)


def test_a_drain_copies_the_store_before_it_stops_the_member(tmp_path):
    with run_agent_cluster(tmp_path, MEMBER_HOSTS, COORDINATOR_HOST, store_flush_mb=1) as agents:
        source, sql_host = agents.hosts[2:]
        connection = sql_host.connect()
        connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, body text)")
        connection.execute(
            "INSERT INTO blobs SELECT id, (SELECT string_agg(md5(id || ' ' || part), '')"
            " FROM generate_series(1, 30) part) FROM generate_series(1, 9000) id")
        wait_until(lambda: not list(tmp_path.glob("*/data/data-0-?/log/000000000001.segment")))
        members = source.list_members()
        target = agents.add_host("127.0.0.25@c", 2)
        large_files = [path for host in agents.hosts[:2]
                       for path in host.directory.glob("data/data-0-?/store/current/*.sst")
                       if path.stat().st_size > 1 << 20]
        sql_host.run("drain-host", source.address)
        pattern = r"fetching (\d+) of the (\d+) bytes"
        agent_log = (target.directory / "agent.log").read_text()
        earlier_log = agent_log.split(f"starting {members[1]}")[0]
        assert max(int(size) for size, _ in re.findall(pattern, earlier_log)) > 4 << 20
        fetched_size, store_size = map(int, re.findall(pattern, target.read_log(members[1]))[0])
        has_compacted = not all(path.exists() for path in large_files)
        assert fetched_size < store_size / 2 or has_compacted
        sql_host.run("verify")
        wait_until(lambda: target.list_directories() == sorted(members))


def test_a_data_member_starts_only_with_the_membership_of_the_manager_primary(agents):
    """With an old membership and an old disk, it could follow a peer that has been replaced."""
    for host in agents.hosts:
        host.kill_all_processes()
    first_host, *other_hosts = agents.hosts
    first_host.start_agent()
    # The second start shows that the agent has passed all of its nodes since the first.
    for _ in range(2):
        wait_until(lambda: first_host.get_nodes(name="manager-0", state="recovering"))
        assert not first_host.get_nodes(group=0, state="recovering")
        first_host.kill("manager-0")
    for host in other_hosts:
        host.start_agent()
    first_host.wait_until_recovered()


def test_one_command_ends_a_power_loss_after_which_a_host_stays_dead(agents, sql_host):
    dead_host, *other_hosts = agents.hosts
    new_host = agents.add_host("127.0.0.25@a")
    arguments = ["replace-host", dead_host.address, "--host", new_host.argument]
    assert "stop it there first" in new_host.run(*arguments, check=False).stderr
    for host in agents.hosts:
        host.kill_all_processes()
    shutil.rmtree(dead_host.directory / "data")
    for host in [*other_hosts, new_host]:
        host.start_agent()
    new_host.run(*arguments)
    wait_until_moved(sql_host, dead_host)


def test_a_resize_finishes_although_a_host_of_its_target_dies(agents, sql_host):
    sql_host.connect().execute("INSERT INTO entries SELECT generate_series(-20000, -1)")
    hosts = [agents.add_host(host) for host in ("127.0.0.25@a", "127.0.0.26@b", "127.0.0.27@c")]
    agents.add_host("127.0.0.28@c", 1)
    sql_host.run("add-group", "--hosts", ",".join(host.argument for host in hosts))
    for host in hosts:
        wait_until(host.list_members)
        host.run("prepare", "--host", host.address, "--first-group", 1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resize = executor.submit(sql_host.run, "resize", "--groups", 2,
                                 "--max-rows-per-second", 100)
        wait_until(lambda: "copied" in sql_host.run("resize").stdout)
        hosts[2].kill_all_processes()
        sql_host.run("resize", "--groups", 2, "--max-rows-per-second", 100_000)
        resize.result()
    wait_until_moved(sql_host, hosts[2])


def test_declare_lost_repairs_a_group_that_waits_for_the_host(agents, sql_host):
    dead_host = agents.hosts[0]
    spare_host = agents.add_host("127.0.0.25@a", 2)
    dead_host.agent.kill()
    dead_host.agent.wait()
    sql_host.kill("data-0-0", "data-0-1", "data-0-2")
    dead_host.kill_all_processes()
    wait_until(lambda: len(sql_host.get_nodes(group=0, state="recovering")) == 2)
    sql_host.run("declare-lost", dead_host.address)
    wait_until_moved(sql_host, dead_host)
    assert len(spare_host.list_members()) == 2


def test_the_agents_pass_on_an_added_and_a_removed_coordinator(agents):
    first_host, second_host = agents.hosts[:2]
    first_host.run("add-coordinator", "--host", second_host.address)
    wait_until(lambda: agents.hosts[2].get_nodes(name="coordinator-1", state="up"))
    second_host.run("remove-coordinator", "coordinator-1", "--allow-zone-risk")
    wait_until(lambda: not any(host.get_nodes(name="coordinator-1") for host in agents.hosts))
