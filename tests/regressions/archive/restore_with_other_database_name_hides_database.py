"""A restore accepts a configuration with another database name than the source's, which hides the archived database of that name.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: R8: a restore has "all databases". The manual asks for the source's number of groups and its database name, and only the
    first is checked. An operator whose rows are in a second database, `app`, passes --database app to `cluster init`.
Expected: the restore is refused, as for a wrong number of groups, or database `app` has its table.
Got: the restore succeeds. pg_database lists `app` twice, connections to it reach the source's empty first database,
    and `cluster verify` succeeds with "Checked 0 tables".
Cause: RestoreCluster() (src/cli/archive_commands.cc:141) never compares config.database_name with Manifest::database_name, and
    ResolveDatabase() (src/sql/catalog/stored_settings.cc:34) returns the first match.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import archive_support
import psycopg
import support

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location), archive_support.manage_new_cluster() as restored:
        support.connect(source.urls[0]).execute("CREATE DATABASE app")
        support.connect(source.urls[0], dbname="app").execute("CREATE TABLE entries AS SELECT 1 AS id")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        restored.run_command("init", "--hosts", ",".join(HOSTS), "--groups", 1, "--coordinators", 1, "--event-loops", 1,
                             "--port", support.arguments.port + 60, "--database", "snapshard" if is_control else "app")
        for host in HOSTS:
            result = archive_support.run_archive_command("restore", location, "--dir", restored.directory, "--host", host,
                                                         "--latest", check=is_control)
            if result.returncode != 0:
                return [] if "snapshard" in result.stdout.removeprefix("snapshard:") else [result.stdout]
        for host in HOSTS:
            restored.run_command("up", "--host", host)
        restored.run_command("wait")
        connection = support.connect(restored.run_command("url").stdout.split()[0], dbname="app")
        try:
            rows = connection.execute("SELECT id FROM entries").fetchall()
        except psycopg.errors.UndefinedTable:
            names = support.fetch_value(connection, "SELECT array_agg(datname::text) FROM pg_database")
            return [f"database app lacks its table; pg_database has {names}"]
        return [] if rows == [(1,)] else [f"the restored table has {rows}, expected [(1,)]"]


support.run_reproduction(reproduce)
