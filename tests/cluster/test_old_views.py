"""Views that 0.1.0 stored survive an upgrade, a backup and a restore, even if they are invalid.

`PYTHONPATH=tests python3 tests/cluster/test_old_views.py` writes ARCHIVE.
SNAPSHARD_BINARY must then be 0.1.0.
"""

from pathlib import Path

import psycopg
import pytest

from support.cluster import run_snapshard
from support.cluster_archive import archive_schema, extract_archive, run_archived_cluster

ARCHIVE = Path(__file__).parent / "data/views-0.1.0.tar.xz"
# The query of each view, and PostgreSQL's rows.
VALID_VIEWS = {
    "equal_keys": ("SELECT n AS p, n AS q, GROUPING(n) FROM t GROUP BY ROLLUP (p, q)",
                   {(1, 1, 0), (1, None, 0), (None, None, 1)}),
    "direct_argument": ("SELECT percentile_disc(n) WITHIN GROUP (ORDER BY note) FROM t "
                        "GROUP BY ROLLUP (n)", {("a",), (None,)}),
    "renamed_field": ("SELECT (x).old_name FROM (SELECT r AS x FROM renamed r) s", {(7,)}),
    # PostgreSQL rejects this one, but its meaning is clear.
    "aliased_field": ("SELECT (x).m FROM (SELECT u AS x FROM t u (m)) s", {(1,)}),
}
# The query of each view, and a part of its error.
INVALID_VIEWS = {
    "ungrouped": ("SELECT (SELECT sum((SELECT t.n))) AS a, note FROM t", "t.note"),
    "aggregate_in_where": ("SELECT n AS a FROM t WHERE (SELECT sum((SELECT t.n))) > 0", "WHERE"),
    "bad_time": ("SELECT time '09:30 Europe/Berlin' AS a FROM t", "Europe/Berlin"),
    "bad_interval": ("SELECT interval '70:30' minute to second AS a FROM t", "70:30"),
}
SCHEMA = "".join([
    """
    CREATE ROLE clerk; CREATE ROLE auditor; CREATE TABLE t (n int, note text);
    CREATE TABLE renamed (old_name int); INSERT INTO t VALUES (1, 'a');
    INSERT INTO renamed VALUES (7); GRANT SELECT ON t TO clerk;
    CREATE SCHEMA shop; CREATE SCHEMA other; CREATE SEQUENCE other.tickets START 1000;
    SET search_path = shop; CREATE SEQUENCE tickets;
    CREATE VIEW next_ticket AS SELECT nextval('tickets');
    CREATE VIEW ticket_names AS SELECT '{tickets}'::regclass[]::text; RESET search_path;""",
    *(f"CREATE VIEW {name} AS {query};" for name, (query, _) in VALID_VIEWS.items()),
    *(f"""CREATE VIEW {name} AS {query}; CREATE VIEW over_{name} AS SELECT a FROM {name};
          ALTER VIEW {name} OWNER TO clerk; GRANT SELECT ON {name}, over_{name} TO auditor;"""
      for name, (query, _) in INVALID_VIEWS.items()),
    "ALTER TABLE renamed RENAME old_name TO new_name",
])
DEFINITIONS_QUERY = """
    SELECT relname, pg_get_userbyid(relowner), has_table_privilege('auditor', c.oid, 'select'),
           array(SELECT (attname, atttypid)::text FROM pg_attribute WHERE attrelid = c.oid
                 ORDER BY attnum)
    FROM pg_class c WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY 1"""


def check_invalid_views(connection):
    for name, (query, cause) in INVALID_VIEWS.items():
        for reader in (name, f"over_{name}"):
            with pytest.raises(psycopg.Error, match=f'^view "{name}" is invalid: .*{cause}'):
                connection.execute(f"TABLE {reader}")
        text, = connection.execute("SELECT pg_get_viewdef(%s::regclass)", [name]).fetchone()
        assert query in text.replace("public.", "")
        with pytest.raises(psycopg.Error, match=cause):
            connection.execute(f"CREATE VIEW new_view AS {query}")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute("DROP VIEW bad_time")
    connection.execute("DROP VIEW bad_time CASCADE")
    connection.execute("CREATE OR REPLACE VIEW ungrouped AS "
                       "SELECT sum(n) AS a, note FROM t GROUP BY note")
    connection.execute("SET ROLE auditor")
    assert connection.execute("TABLE over_ungrouped").fetchall() == [(1,)]
    connection.execute("RESET ROLE")


def check_literals(connection):
    connection.execute("SET search_path = other")
    assert connection.execute("TABLE shop.next_ticket").fetchall() == [(1,)]
    assert connection.execute("TABLE shop.ticket_names").fetchall() == [("{shop.tickets}",)]
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute("DROP SEQUENCE shop.tickets")
    connection.execute("ALTER SEQUENCE shop.tickets RENAME TO old_tickets; "
                       "CREATE SEQUENCE shop.tickets START 500")
    assert connection.execute("TABLE shop.next_ticket").fetchall() == [(2,)]
    connection.execute("RESET search_path")


def test_views_survive_an_upgrade_and_restores(tmp_path_factory, tmp_path, start_cluster):
    with (extract_archive(ARCHIVE, tmp_path_factory.mktemp("archive")) as directory,
          run_archived_cluster(directory, tmp_path) as upgraded):
        run_snapshard("backup", "--url", upgraded.get_urls()[0], directory / "new_backup")
        clusters = [upgraded]
        for name in ("backup", "new_backup"):
            clusters.append(start_cluster(groups=1, coordinators=1))
            result = run_snapshard("restore", "--url", clusters[-1].get_urls()[0], directory / name)
            assert result.stderr.count("cannot be read") == 2 * len(INVALID_VIEWS), result.stderr
        expected_definitions = upgraded.connect().execute(DEFINITIONS_QUERY).fetchall()
        assert len(expected_definitions) == len(VALID_VIEWS) + 2 * len(INVALID_VIEWS)
        for cluster in clusters:
            connection = cluster.connect()
            assert connection.execute(DEFINITIONS_QUERY).fetchall() == expected_definitions
            for name, (_, expected_rows) in VALID_VIEWS.items():
                assert set(connection.execute(f"TABLE {name}")) == expected_rows, name
            check_literals(connection)
            check_invalid_views(connection)


if __name__ == "__main__":
    archive_schema(ARCHIVE, SCHEMA, groups=1, coordinators=1)
