"""A valid CALL or DO gets 55000 if its portal has a name, as with JDBC's fetch size, or if its Execute arrives after its Bind was handled.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: F1, C1: procedures and DO run in the caller's transaction, and JDBC works unmodified.
Expected: Each statement succeeds and inserts its row, as in PostgreSQL.
Got: 55000 'portal "C_1" cannot be run'. With the unnamed portal it depends on TCP segmentation, so it strikes at random under load.
Cause: src/coordinator/session/protocol/extended_query.cc:77: StartsAtBind() starts each plan without locks at its Bind, unless the portal is
    unnamed and its Execute is already in the input. The plan of CALL and DO has no locks. HandleExecute() then finds a started portal
    without a result description, and takes it for a completed command (line 300). It explains the undiagnosed "valid CALL got 55000".
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, list_sqlstates, run_jdbc_code


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        connection.execute("CREATE PROCEDURE add_payment(int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO payments VALUES ($1); END'")

        def check_outcome(description, payment_id, errors):
            row_count = support.fetch_value(connection, "SELECT count(*) FROM payments WHERE id = %s", [payment_id])
            if errors or row_count != 1:
                violations.append(f"{description}: errors {errors} and {row_count} rows, expected no error and 1 row")

        client = WireConnection(cluster.urls[0])
        payment_id = 0
        for template in ("CALL add_payment({})", "DO 'BEGIN INSERT INTO payments VALUES ({}); END'"):
            for portal_name, delay_s in [("", 0)] if is_control else [("payment", 0), ("", 0.2)]:
                payment_id += 1
                text = template.format(payment_id)
                first_part = encode_parse(text) + encode_bind(portal_name=portal_name)
                second_part = encode_execute(portal_name) + SYNC
                for part in [first_part, second_part] if delay_s else [first_part + second_part]:
                    client.send_bytes(part)
                    time.sleep(delay_s)
                check_outcome(f"{text} with portal_name={portal_name!r} and delay_s={delay_s}", payment_id, list_sqlstates(client.read_until()))

        output = run_jdbc_code(cluster.urls[0], f"""
            connection.setAutoCommit(false);
            PreparedStatement statement = connection.prepareStatement("CALL add_payment(?)");
            statement.setFetchSize({0 if is_control else 100});
            statement.setInt(1, 100);
            statement.execute();
            connection.commit();""")
        check_outcome("CALL through JDBC", 100, output)
    return violations


support.run_reproduction(reproduce)
