"""After ALTER TYPE ... RENAME, pg_dump succeeds, but its output cannot restore a view that uses a column named after that type.

Severity: promise
Trigger: plain use
Promise: C3, D17
Expected: The restored view returns new and paid, as the original still does.
Got: The restore fails with: column "status" does not exist.
Cause: src/sql/binder/view_format.cc (FormatViewQuery) replaces the type's name in a cast. That also renames the unnamed
    output column of the cast, while the references to that column keep the old name.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import subprocess

import support

SETUP = """
CREATE TYPE status AS ENUM ('new', 'paid');
CREATE VIEW statuses AS SELECT unnest(ARRAY['paid', 'new'])::status AS label UNION SELECT status FROM (SELECT 'new'::status) initial;
"""


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute(SETUP)
        if not is_control:
            connection.execute("ALTER TYPE status RENAME TO payment_status")
        dump = subprocess.run(["pg_dump", url], text=True, capture_output=True, check=True).stdout
        connection.execute("DROP TYPE IF EXISTS status, payment_status CASCADE")
        restore = subprocess.run(["psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url], input=dump, text=True, capture_output=True)
        if restore.returncode != 0:
            return [f"the restore failed: {restore.stderr.splitlines()[0]}"]
        labels = support.fetch_value(connection, "SELECT array_agg(label::text ORDER BY label) FROM statuses")
        return [] if labels == ["new", "paid"] else [f"the restored view returned {labels}"]


support.run_reproduction(reproduce)
