"""Backup and restore, and the server features on which they rest."""

import hashlib
import json
import shutil
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, kill_processes, run_snapshard, wait_until
from support.wallet import ACCOUNT_COUNT, INITIAL_BALANCE, read_totals, run_transfers

SCHEMA_FILE = Path(__file__).parent / "data/backup_schema.sql"
RELATIONS = ["currencies", "customers", '"odd ""schema"."Order"', "duplicates", "empty", "summary",
             "casts", "special_syntax"]
SEQUENCES = ["unused", "restarted", "countdown", "not_called", "customers_id_seq"]


def run_tool(command, cluster, directory, check=True):
    url_options = [option for url in cluster.get_urls() for option in ("--url", url)]
    return run_snapshard(command, *url_options, "--jobs", 3, directory, check=check)


def read_schema(connection):
    """Leaves out the positions of sequences, since two forms of setval() can mean the same one."""
    return connection.execute(
        "SELECT phase, sql FROM snapshard_backup_steps WHERE sql NOT LIKE 'SELECT setval%'"
    ).fetchall()


def copy_rows(connection, source, options=""):
    with connection.cursor().copy(f"COPY {source} TO STDOUT {options}") as copy:
        return sorted(bytes(row) for row in copy)


@pytest.fixture(scope="module")
def backup_directory(cluster, tmp_path_factory):
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", SCHEMA_FILE,
                    cluster.get_urls()[0]], check=True)
    directory = tmp_path_factory.mktemp("backup")
    run_tool("backup", cluster, directory)
    return directory


def test_a_restore_on_other_groups_equals_the_source(connection, backup_directory, start_cluster):
    subprocess.run(["sha256sum", "--check", "SHA256SUMS"], cwd=backup_directory, check=True)
    target = start_cluster(groups=5)
    run_tool("restore", target, backup_directory)
    restored = target.connect()
    assert sorted(read_schema(restored)) == sorted(read_schema(connection))
    for relation in RELATIONS:
        query = f"(SELECT * FROM {relation})"
        assert copy_rows(restored, query) == copy_rows(connection, query)
    for sequence in SEQUENCES:
        query = f"SELECT nextval('{sequence}') FROM generate_series(1, 9)"
        assert restored.execute(query).fetchall() == connection.execute(query).fetchall()

    for values, expected_error in [
        ("'user1@EXAMPLE.com', 1, NULL", psycopg.errors.UniqueViolation),
        ("'no address', 1, NULL", psycopg.errors.CheckViolation),
        ("'a@b', -1, NULL", psycopg.errors.CheckViolation),
        ("'a@b', 1, 1", psycopg.errors.ForeignKeyViolation),
    ]:
        with pytest.raises(expected_error):
            restored.execute(f"INSERT INTO customers (email, rating, parent) VALUES ({values})")
    with pytest.raises(psycopg.errors.UniqueViolation):
        restored.execute("INSERT INTO casts (created) VALUES ('2026-03-01 11:00')")
    assert restored.execute(
        "INSERT INTO casts DEFAULT VALUES RETURNING created = current_date"
    ).fetchone() == (True,)
    finance = target.connect(user="Finance Team", password="finance")
    assert finance.execute(
        f"INSERT INTO {RELATIONS[2]} (customer) VALUES (130) RETURNING \"select\", tags"
    ).fetchone() == (5, ["a"])
    assert finance.execute("SELECT count(*) FROM customers").fetchone() == (300,)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        finance.execute("DELETE FROM customers")


def change_manifest(directory, **fields):
    """Also updates the checksum, as another version of the program would."""
    path, checksum_file = directory / "manifest.json", directory / "SHA256SUMS"
    old_checksum = hashlib.sha256(path.read_bytes()).hexdigest()
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    new_checksum = hashlib.sha256(path.read_bytes()).hexdigest()
    checksum_file.write_text(checksum_file.read_text().replace(old_checksum, new_checksum))


def test_a_damaged_backup_changes_nothing(backup_directory, start_cluster, tmp_path):
    target = start_cluster(groups=1, coordinators=1)
    copy = tmp_path / "copy"
    last_chunk = copy / max(backup_directory.glob("*.zst")).name

    def truncate(path):
        path.write_bytes(path.read_bytes()[:-10])

    for damage, expected_error in [
        (lambda: (copy / "SHA256SUMS").unlink(), "incomplete"),
        (lambda: truncate(copy / "SHA256SUMS"), "has no checksum"),
        (lambda: truncate(copy / "manifest.json"), "does not match its checksum"),
        (lambda: truncate(last_chunk), "does not match its checksum"),
        (last_chunk.unlink, "No such file"),
        (lambda: change_manifest(copy, format_version=3), "format_version 3; expected 1 to 2"),
        (lambda: change_manifest(copy, chunks=7), "is invalid"),
    ]:
        shutil.copytree(backup_directory, copy, dirs_exist_ok=True)
        damage()
        result = run_tool("restore", target, copy, check=False)
        assert result.returncode == 1 and expected_error in result.stderr
        assert read_schema(target.connect()) == []


def test_rejected_definitions_cost_no_other_rows(start_cluster, tmp_path):
    source, target = (start_cluster(groups=1, coordinators=1) for _ in range(2))
    tables = {
        "divided": "a int, b int GENERATED ALWAYS AS (1 / (a - 777)) STORED CHECK (b < 9)",
        "keyed": "a int UNIQUE, b int GENERATED ALWAYS AS (a % 777) STORED PRIMARY KEY",
        "saved": "a int, b text GENERATED ALWAYS AS (') STORED' || (a + 999)::text) STORED UNIQUE",
        "unsaved": "a int, b int NOT NULL GENERATED ALWAYS AS (a + 999) STORED",
        "missing": "a int, b varchar(888)",
        "intact": "a int CHECK (a > 0)",
    }
    for name, columns in tables.items():
        source.connect().execute(
            f"CREATE TABLE {name} ({columns}); INSERT INTO {name} SELECT generate_series(1, 50)")
    run_tool("backup", source, tmp_path)
    statements = json.loads((tmp_path / "manifest.json").read_text())["statements_before_data"]
    # A backup of an earlier release has no values of generated columns.
    for name in ("divided", "keyed", "unsaved"):
        source.connect().execute(
            f"DROP TABLE {name}; CREATE TABLE {name} AS SELECT generate_series(1, 50) a")
    directory = tmp_path / "changed"
    run_tool("backup", source, directory)
    change_manifest(directory, statements_before_data=[
        statement.replace("777", "7").replace("888", "0").replace("999", "unknown()")
        for statement in statements])
    result = run_tool("restore", target, directory, check=False)
    assert result.returncode == 1
    for text in ("generated column public.divided.b", "keyed_pkey", "50 rows of public.missing",
                 "the 50 rows and 6 statements above were omitted"):
        assert text in result.stderr
    for name in ("divided", "keyed", "saved", "unsaved", "intact"):
        assert target.connect().execute(f"SELECT sum(a) FROM {name}").fetchone() == (1275,)
    assert set(target.connect().execute("SELECT conname FROM pg_constraint")) == {
        ("keyed_a_key",), ("saved_b_key",), ("intact_a_check",)}
    assert target.connect().execute("SELECT min(b) FROM saved").fetchone() == (") STORED1000",)


def test_constraints_are_checked_within_the_spill_limit(start_cluster, tmp_path):
    source = start_cluster(groups=2, coordinators=1)
    source.connect().execute(
        "CREATE TABLE parents (id int PRIMARY KEY, code text UNIQUE);"
        "INSERT INTO parents SELECT id, repeat(md5(id::text), 30) "
        "FROM generate_series(1, 100000) id")
    source.run("down")
    config_file = source.directory / "cluster.toml"
    config_file.write_text(
        config_file.read_text().replace("spill_limit_mb = 0", "spill_limit_mb = 1"))
    source.run("up")
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
        source.connect().execute("SELECT code FROM parents GROUP BY code HAVING count(*) > 1")
    assert "check: 1 of 1 parts" in run_tool("backup", source, tmp_path / "backup").stderr


def test_views_keep_column_names_from_a_renamed_type(start_cluster, tmp_path):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect()
    connection.execute("""CREATE TYPE status AS ENUM ('new');
        CREATE VIEW v AS SELECT a.status::text, b.status::text AS list
            FROM (SELECT (CAST('new' AS public.status)), 1 n) a,
                 (SELECT '{new}'::status[] WHERE true ORDER BY status) b;
        ALTER TYPE status RENAME TO phase""")
    run_tool("backup", cluster, tmp_path)
    connection.execute("DROP TYPE phase CASCADE")
    run_tool("restore", cluster, tmp_path)
    assert connection.execute("TABLE v").fetchall() == [("new", "{new}")]


def test_binary_input_stores_no_vector_without_a_text_format(connection):
    def copy_vector(lower_bound, element):
        vector = struct.pack(">5i", 1, 0, psycopg.postgres.types["int2"].oid, 1, lower_bound)
        with connection.transaction(force_rollback=True):
            connection.execute("CREATE TABLE vectors (v int2vector)")
            with connection.cursor().copy("COPY vectors FROM STDIN (FORMAT binary)") as copy:
                copy.write_row([vector + element])

    copy_vector(0, struct.pack(">ih", 2, 7))
    for arguments in [(0, struct.pack(">i", -1)), (1, struct.pack(">ih", 2, 7))]:
        with pytest.raises(psycopg.errors.InvalidBinaryRepresentation):
            copy_vector(*arguments)


def test_existing_data_is_never_overwritten(cluster, backup_directory):
    assert "cluster is not empty" in run_tool("restore", cluster, backup_directory, False).stderr
    assert "is not empty" in run_tool("backup", cluster, backup_directory, False).stderr


def test_concurrent_restores_load_each_row_once(start_cluster, tmp_path):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect()
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 1000)")
    run_tool("backup", cluster, tmp_path)
    for _ in range(20):
        connection.execute("DROP TABLE t")
        with ThreadPoolExecutor(4) as pool:
            results = pool.map(lambda _: run_tool("restore", cluster, tmp_path, False), range(4))
        assert sorted(result.returncode for result in results) == [0, 1, 1, 1]
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (1000,)


def test_only_a_superuser_can_back_up(cluster, backup_directory, tmp_path):
    address = cluster.get_node("coordinator-0")["address"]
    url = f"postgresql://Finance%20Team:finance@{address}/snapshard"
    assert "superuser" in run_snapshard("backup", "--url", url, tmp_path, check=False).stderr
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="COPY BACKUP"):
        copy_rows(psycopg.connect(url), "customers", "(BACKUP)")


def test_a_sequence_stays_behind_a_reserved_id(start_cluster, tmp_path):
    source, target = (start_cluster(groups=1, coordinators=1) for _ in range(2))
    source.connect().execute("CREATE TABLE t (id serial); INSERT INTO t VALUES (DEFAULT), (9999)")
    run_tool("backup", source, tmp_path)
    run_tool("restore", target, tmp_path)
    assert target.connect().execute("SELECT nextval('t_id_seq')").fetchone() == (2,)


def test_a_backup_under_load_has_one_snapshot(start_cluster, tmp_path):
    source, target = start_cluster(groups=4), start_cluster(groups=3)
    with run_transfers(source) as load:
        for index in range(3):
            earlier_ids = set(load.acknowledged_ids)
            run_tool("backup", source, tmp_path / str(index))
            run_tool("restore", target, tmp_path / str(index))
            restored = target.connect()
            assert read_totals(restored) == (ACCOUNT_COUNT, ACCOUNT_COUNT * INITIAL_BALANCE)
            assert earlier_ids <= {row[0] for row in restored.execute("SELECT id FROM transfers")}
            restored.execute("DROP TABLE accounts, transfers")


def test_backup_and_restore_survive_a_failover(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    source.connect().execute("CREATE TABLE numbers AS SELECT generate_series(1, 400000) AS value")
    for command, cluster in [("backup", source), ("restore", target)]:
        observer = cluster.connect()
        pids = [node["pid"] for node in cluster.get_nodes(state="primary")]
        arguments = [BINARY, command, "--url", cluster.get_urls()[0], "--jobs", "1", tmp_path]
        with subprocess.Popen(arguments) as process:
            wait_until(lambda: process.poll() is not None or observer.execute(
                "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY%'").fetchone())
            kill_processes(pids)
        assert process.returncode == 0
    query = "SELECT count(*), count(DISTINCT value) FROM numbers"
    assert target.connect().execute(query).fetchone() == (400_000, 400_000)


def test_shards_partition_a_table(connection, backup_directory):
    shards = [copy_rows(connection, "customers", f"(SHARD {index})") for index in range(3)]
    assert all(shards) and sorted(sum(shards, [])) == copy_rows(connection, "customers")
    assert connection.execute(
        "SELECT row_count FROM snapshard_shard_rows WHERE table_name = 'public.customers' "
        "ORDER BY group_id").fetchall() == [(len(shard),) for shard in shards]
    assert len(copy_rows(connection, "currencies", "(SHARD 2)")) == 2
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        copy_rows(connection, "customers", "(SHARD 3)")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        copy_rows(connection, "(SELECT 1)", "(SHARD 0)")


def test_an_imported_snapshot_hides_later_commits(start_cluster):
    cluster = start_cluster()
    writer, exporter, importer = cluster.connect(), cluster.connect(0), cluster.connect(1)
    writer.execute("CREATE TABLE numbers AS SELECT generate_series(1, 10) AS value")
    writer.execute("CREATE ROLE other LOGIN PASSWORD 'other'")
    exporter.execute("BEGIN")
    identifier, snapshot = exporter.execute(
        "SELECT pg_export_snapshot(), pg_current_snapshot()::text").fetchone()
    writer.execute("UPDATE numbers SET value = 0")
    statement = f"SET TRANSACTION SNAPSHOT '{identifier}'"
    importer.execute(f"BEGIN READ ONLY; {statement}")
    assert importer.execute("SELECT sum(value), pg_current_snapshot()::text FROM numbers"
                            ).fetchone() == (55, snapshot)

    def get_error_code(session, sql):
        session.execute("ROLLBACK")
        with pytest.raises(psycopg.Error) as error:
            session.execute(sql)
        return error.value.sqlstate

    other = cluster.connect(user="other", password="other")
    assert get_error_code(other, f"BEGIN READ ONLY; {statement}") == "22023"
    assert get_error_code(importer, "BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '-1-'") == "22023"
    assert get_error_code(importer, f"BEGIN READ ONLY; SELECT 1; {statement}") == "25001"
    assert get_error_code(importer, f"BEGIN; {statement}; DELETE FROM numbers") == "25006"
    writer.execute("CREATE TABLE later (value int)")
    assert get_error_code(importer, f"BEGIN READ ONLY; {statement}; TABLE later") == "42P01"
    exporter.execute("COMMIT")
    assert get_error_code(importer, f"BEGIN READ ONLY; {statement}") == "22023"


@pytest.mark.parametrize("is_legacy, expected", [(False, "4"), (True, "4 days")])
def test_a_restore_binds_nullif_as_the_source_did(is_legacy, expected, start_cluster, tmp_path):
    source, target = (start_cluster(groups=1, coordinators=1) for _ in range(2))
    source.connect().execute("""CREATE VIEW ages AS
        SELECT nullif(date '2024-01-05', timestamp '1970-01-01') - date '2024-01-01' AS age""")
    run_snapshard("backup", "--url", source.get_urls()[0], tmp_path / "backup")
    if is_legacy:
        change_manifest(tmp_path / "backup", legacy_nullif=True)
    run_snapshard("restore", "--url", target.get_urls()[0], tmp_path / "backup")
    assert target.connect().execute("SELECT age::text FROM ages").fetchone() == (expected,)
