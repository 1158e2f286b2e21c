"""FOR ALL TABLES and TABLES IN SCHEMA publish materialized views, so one REFRESH stops a PostgreSQL subscriber for good, and a new subscription fails.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: R1; change-feed.md: "A coordinator speaks PostgreSQL 15's logical replication protocol", where only tables are published.
Expected: as in PostgreSQL, pg_publication_tables lists no materialized view, the stream has none of its rows, and the subscriber continues.
Got: the view is listed, and CREATE SUBSCRIPTION fails with 'cannot use relation "public.totals" as logical replication target'. For an
  existing subscription, CREATE MATERIALIZED VIEW and each REFRESH send all rows as insertions, without a truncation. The apply worker
  fails there at each restart, so no later commit of any table arrives. Another consumer keeps the rows of every earlier REFRESH.
Cause: src/sql/catalog/publications.cc:7, IsPublicationMember() does not test IsMaterializedView(), and such a view is a TableDefinition.
  IsPublishable() in src/sql/system_catalog/publication_catalog.cc has the same mistake.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import feed_support
import support


def reproduce(is_control):
    violations = []
    kind = "VIEW" if is_control else "MATERIALIZED VIEW"
    create_table = "CREATE TABLE orders (id int PRIMARY KEY, amount int)"
    create_view = f"CREATE {kind} totals AS SELECT count(*) AS order_count FROM orders"
    with support.start_cluster(event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        publisher = support.connect(cluster.urls[0])
        publisher.execute(f"{create_table}; CREATE PUBLICATION feed FOR ALL TABLES")
        subscriber.connection.execute(create_table)
        assert subscriber.create_subscription(cluster.urls[1]) is None

        subscriber.connection.execute(create_view)
        publisher.execute(create_view)
        if not is_control:
            publisher.execute("REFRESH MATERIALIZED VIEW totals")
        publisher.execute("INSERT INTO orders VALUES (1, 10)")
        if difference := subscriber.find_difference(publisher, "TABLE orders"):
            violations.append(f"an existing subscription: {difference}")

        table_names = publisher.execute("SELECT tablename::text FROM pg_publication_tables ORDER BY 1").fetchall()
        if table_names != [("orders",)]:
            violations.append(f"pg_publication_tables has {table_names}")
        subscriber.connection.execute("DROP SUBSCRIPTION feed")
        subscriber.connection.execute("TRUNCATE orders")
        if error := subscriber.create_subscription(cluster.urls[1]):
            violations.append(f"a new subscription: {error}")
    return violations


support.run_reproduction(reproduce)
