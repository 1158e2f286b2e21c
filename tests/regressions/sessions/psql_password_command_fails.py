"""psql's command for changing a password fails.

Severity: needless failure
Trigger: plain use
Promise: C1
Expected: the new password works. The command sends only a SCRAM verifier, which ALTER USER accepts.
Got: 0A000, configuration parameter "password_encryption" is not supported. libpq's PQencryptPasswordConn() fails in the same way.
Cause: libpq first sends SHOW password_encryption, and src/sql/functions/missing_names.cc lists that parameter as unsupported.
"""

import subprocess

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE USER finance")
        command = "ALTER USER finance PASSWORD 'secret'" if is_control else r"\password finance"
        # Without a controlling terminal, psql reads the password from its standard input.
        result = subprocess.run(["psql", "--no-psqlrc", cluster.urls[0], "--command", command], input="secret\nsecret\n",
                                text=True, capture_output=True, start_new_session=True, timeout=60)
        if result.returncode != 0:
            return [result.stderr.strip().splitlines()[-1]]
        support.connect(cluster.urls[0], user="finance", password="secret").close()
    return []


support.run_reproduction(reproduce)
