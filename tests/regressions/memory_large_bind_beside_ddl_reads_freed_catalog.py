"""A prepared statement with an enum parameter and a Bind message over 64 KiB crashes the coordinator while another session commits DDL.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L14, D1, C6
Expected: the UPDATE succeeds beside DDL on other tables, as it does with a parameter of 60,000 bytes.
Got: the coordinator ends with SIGSEGV in Catalog::Decode(), and all its sessions end.
Cause: use after free. src/coordinator/session/protocol/extended_query.cc:34-35 passes *GetCachedCatalog() without owning it. A large Bind
  is a computation, so Catalog::Decode() is preempted at Value::DecodeFrom(). The next catalog change frees the image (snapshot_cache.cc:32),
  which Decode() and cache/catalog_cache.h:21-22 then read. Many column defaults only widen the window: 4,000 suffice under AddressSanitizer.
Repeats: 6 of 6 runs; control 0 of 2.
"""

import concurrent.futures
import time

import psycopg

import support

TABLE_COUNT = 150
COLUMN_COUNT = 1000
ROUND_COUNT = 20
UPDATE = "UPDATE documents SET state = %s, body = %s"


def reproduce(is_control):
    parameters = ["signed", "x" * (60_000 if is_control else 70_000)]
    with support.start_cluster(group_count=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        writer, migrator = map(support.connect, cluster.urls)
        migrator.execute("CREATE TYPE document_state AS ENUM ('draft', 'signed'); CREATE SCHEMA ledger; CREATE ROLE finance")
        migrator.execute("CREATE TABLE documents (id int PRIMARY KEY, state document_state, body text); INSERT INTO documents VALUES (1)")
        migrator.execute("CREATE TABLE schema_version (version int)")
        columns = ", ".join(f"c{index} int DEFAULT 0" for index in range(COLUMN_COUNT))
        migrator.execute("; ".join(f"CREATE TABLE ledger.t{index} ({columns})" for index in range(TABLE_COUNT)))
        writer.execute(UPDATE, parameters, prepare=True)
        version = 0
        for round_index in range(ROUND_COUNT):
            migrator.execute(("REVOKE %s FROM finance" if round_index % 2 else "GRANT %s TO finance") % "SELECT ON ALL TABLES IN SCHEMA ledger")
            migrator.execute("SELECT 1")
            time.sleep(0.15)  # The writer's event loop receives the new catalog, but does not decode it yet.
            update = executor.submit(writer.execute, UPDATE, parameters, prepare=True)
            for _ in range(2 + round_index % 4):
                version += 1
                migrator.execute(f"TRUNCATE schema_version; INSERT INTO schema_version VALUES ({version})")
            try:
                update.result()
                time.sleep(0.2)
                visible_version = support.fetch_value(writer, "TABLE schema_version")
            except psycopg.Error as error:
                time.sleep(1)
                exited_names = [node["name"] for node in cluster.get_nodes(pid=None)]
                return [f"round {round_index}: SQLSTATE {error.sqlstate}, {str(error).splitlines()[0]}; exited nodes: {exited_names}"]
            if visible_version != version:
                return [f"round {round_index}: the view returns {visible_version} after its replacement by {version} was acknowledged"]
        return []


support.run_reproduction(reproduce)
