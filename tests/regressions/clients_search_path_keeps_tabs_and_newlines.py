"""A search_path value with a newline or a tab between its schemas silently skips the schema after it, so a write goes to another schema's table.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: C11
Expected: As in PostgreSQL, all white space around the names is ignored, and the row is inserted into tenant.payments.
Got: The row is inserted into public.payments.
Cause: src/coordinator/session/variables/variable_definitions.cc:151 skips only the space character, so other white space becomes part of the name.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.payments (id int); CREATE TABLE public.payments (id int)")
        search_path = '"$user", tenant, public' if is_control else '"$user",\n    tenant, public'
        try:
            connection.execute("SELECT set_config('search_path', %s, false)", [search_path])
        except psycopg.errors.FeatureNotSupported:
            return []
        connection.execute("INSERT INTO payments VALUES (1)")
        row_count = support.fetch_value(connection, "SELECT count(*) FROM tenant.payments")
        return [] if row_count == 1 else [f"with search_path {search_path!r}, the row is not in tenant.payments"]


support.run_reproduction(reproduce)
