"""CALL snapshard_run_job(). The simulation's RandomBatchJobTest adds faults and resizes."""

import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import REPOSITORY, wait_until

INCREMENT = "UPDATE t SET n = n + 1 WHERE id BETWEEN $1 AND $2"


@pytest.fixture(autouse=True)
def create_table(connection):
    connection.execute("""
        DROP SCHEMA IF EXISTS jobs CASCADE; CREATE SCHEMA jobs; SET search_path = jobs;
        CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0);
        INSERT INTO t SELECT generate_series(1, 300)""")


def run_job(connection, statement=INCREMENT, table="t", batch_size=10):
    connection.execute("CALL snapshard_run_job(%s, %s, %s, batch_size => %s)",
                       ("job", table, statement, batch_size))


def read_row(connection, query):
    return connection.execute(query).fetchone()


def test_the_manuals_job_accrues_once(connection):
    connection.execute("""
        CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
        CREATE TABLE entries (account_id bigint, amount bigint);
        INSERT INTO accounts SELECT g, 20000 FROM generate_series(1, 1000) g""")
    page = (REPOSITORY / "docs" / "batch-jobs.md").read_text()
    job, progress_query = re.findall(r"```sql\n(.*?)```", page, re.DOTALL)[:2]
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for _ in range(2):
        connection.execute(job)
    assert notices == ['job "interest-2027-01-10" has already finished']
    assert read_row(connection, "SELECT min(balance), max(balance) FROM accounts") == (20002, 20002)
    assert read_row(connection, "SELECT count(*), sum(amount) FROM entries") == (1000, 2000)
    assert read_row(connection, progress_query)[1:4] == (["1000"], ["1000"], 1000)


def test_a_failed_job_resumes_at_its_failed_batch(connection):
    connection.execute("ALTER TABLE t ADD CONSTRAINT obstacle CHECK (id <> 200 OR n = 0)")
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        run_job(connection)
    assert error.value.diag.message_detail == "Failing row contains (200, 1)."
    last_id, row_count = read_row(
        connection, "SELECT last_key[1]::int, row_count FROM snapshard_jobs")
    assert f'job "job", keys {{{last_id + 1}}} to' in error.value.diag.context
    assert 100 < last_id == row_count < 200
    assert read_row(connection, "SELECT max(id), sum(n) FROM t WHERE n > 0") == (last_id, last_id)
    connection.execute("ALTER TABLE t DROP CONSTRAINT obstacle")
    run_job(connection, batch_size=7)
    assert read_row(connection, "SELECT min(n), max(n) FROM t") == (1, 1)


def test_a_job_resumes_on_another_coordinator_after_its_session_ends(cluster, connection):
    runner, holder = cluster.connect(1), cluster.connect(autocommit=False)
    runner.execute("SET search_path = jobs")
    holder.execute("SELECT FROM jobs.t WHERE id = 250 FOR UPDATE")
    process_id = runner.info.backend_pid
    with ThreadPoolExecutor() as executor:
        call = executor.submit(run_job, runner)
        wait_until(lambda: read_row(connection, "SELECT sum(n) FROM t")[0] > 150)
        connection.execute("SELECT pg_terminate_backend(%s)", (process_id,))
        assert isinstance(call.exception(), psycopg.OperationalError)
    holder.rollback()
    assert read_row(connection, "SELECT finished_at FROM snapshard_jobs") == (None,)
    run_job(connection)
    assert read_row(connection, "SELECT min(n), max(n) FROM t") == (1, 1)


@pytest.mark.parametrize("layout", [
    "", "DISTRIBUTE BY REPLICATION",
    "PARTITION BY LIST (id); CREATE TABLE u1 PARTITION OF u FOR VALUES IN (1, 50);"
    "CREATE TABLE u2 PARTITION OF u DEFAULT"])
def test_a_composite_key_bounds_the_rows_of_a_batch(connection, layout):
    connection.execute(f"""
        CREATE TABLE u ("Time" timestamptz, name text, id int, n int, batch timestamptz,
                        PRIMARY KEY ("Time", name, id)) {layout};
        INSERT INTO u SELECT '2027-01-01Z'::timestamptz + g % 2 * interval '1.5 ms', 'a,"{{', g, 0
        FROM generate_series(1, 200) g; SET TIME ZONE 'Asia/Kolkata'""")
    run_job(connection, """UPDATE u SET n = n + 1, batch = now()
                           WHERE ("Time", name, id) BETWEEN ($1, $2, $3) AND ($4, $5, $6)""", "u")
    assert read_row(connection, "SELECT min(n), max(n) FROM u") == (1, 1)
    assert read_row(connection, "SELECT count(*) FROM u GROUP BY batch ORDER BY 1 DESC")[0] <= 20


def test_a_job_ends_at_the_highest_key_of_its_start(connection):
    run_job(connection, "INSERT INTO t SELECT id + 300 FROM t WHERE id BETWEEN $1 AND $2")
    assert read_row(connection, "SELECT count(*), max(id) FROM t") == (600, 600)


def test_a_job_on_an_empty_table_finishes(connection):
    connection.execute("TRUNCATE t")
    run_job(connection)
    assert read_row(connection, "SELECT batch_count, finished_at > started_at FROM snapshard_jobs"
                    ) == (0, True)


@pytest.mark.parametrize("arguments, sqlstate", [
    ({"statement": "UPDATE t SET n = 1"}, "22023"),
    ({"statement": "UPDATE t SET n = 1 WHERE id >= $1 -- AND id <= $2"}, "22023"),
    ({"statement": "UPDATE t SET n = $4 WHERE id BETWEEN $1 AND $2 + $3"}, "22023"),
    ({"statement": f"{INCREMENT}; SELECT 1"}, "0A000"),
    ({"statement": "COMMIT"}, "0A000"),
    ({"statement": "UPDATE $1 $2"}, "42601"),
    ({"statement": f"{INCREMENT} AND missing"}, "42703"),
    ({"statement": None}, "22023"),
    ({"batch_size": 0}, "22023"),
    ({"table": "missing"}, "42P01"),
    ({"table": "t_pkey"}, "42P01"),
    ({"table": "keyless"}, "0A000"),
])
def test_bad_arguments_create_no_job(connection, arguments, sqlstate):
    connection.execute("CREATE TABLE keyless (id int)")
    with pytest.raises(psycopg.Error) as error:
        run_job(connection, **arguments)
    assert error.value.sqlstate == sqlstate
    assert read_row(connection, "SELECT to_regclass('snapshard_jobs'), sum(n) FROM t") == (None, 0)


def test_a_job_runs_only_by_itself(connection):
    call = f"CALL snapshard_run_job('job', 't', '{INCREMENT}')"
    for text, sqlstate in [(f"BEGIN; {call}", "25001"), (f"SELECT 1; {call}", "25001"),
                           (f"DO $do$ BEGIN {call}; END $do$", "0A000"),
                           ("CALL snapshard_run_job('job', 't')", "42883")]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(text)
        assert error.value.sqlstate == sqlstate
        connection.execute("ROLLBACK")
    assert read_row(connection, "SELECT sum(n) FROM t") == (0,)


def test_a_name_belongs_to_one_statement(connection):
    run_job(connection)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        run_job(connection, INCREMENT.replace("+ 1", "+ 2"))
    assert read_row(connection, "SELECT sum(n) FROM t") == (300,)


def test_a_job_has_only_the_privileges_of_its_role(connection):
    run_job(connection)
    connection.execute("""
        DELETE FROM snapshard_jobs; CREATE ROLE job_runner;
        GRANT USAGE ON SCHEMA jobs TO job_runner; GRANT SELECT ON t TO job_runner;
        GRANT SELECT, INSERT, UPDATE ON snapshard_jobs TO job_runner; SET ROLE job_runner""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_job(connection)
    connection.execute("RESET ROLE; GRANT UPDATE ON t TO job_runner; SET ROLE job_runner")
    run_job(connection)
    assert read_row(connection, "SELECT min(n), max(n) FROM t") == (2, 2)
