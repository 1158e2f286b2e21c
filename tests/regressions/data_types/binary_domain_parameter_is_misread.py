"""A binary parameter that is declared with a domain's OID is decoded as the type of its target
column, so 1500 is stored as 7.41e-321.

Severity: loss
Trigger: plain use
Promise: C1, Q7, D17
Expected: As in PostgreSQL, the parameter is decoded as bigint, the base type of the domain, and
    then converted: 1500.
Got: 7.41e-321, the same 8 bytes read as double precision.
Cause: src/coordinator/session/protocol/extended_query.cc:18 discards the declared OID. That line
    also causes data_types/declared_enum_parameter_compares_as_text; its fix must include domains.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import struct

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE DOMAIN cents AS bigint")
        connection.execute("CREATE TABLE samples (id int PRIMARY KEY, amount double precision)")
        type_name = "bigint" if is_control else "cents"
        type_oid = support.fetch_value(connection, f"SELECT '{type_name}'::regtype::oid")
        connection.pgconn.exec_params(
            b"INSERT INTO samples VALUES (1, $1)", [struct.pack("!q", 1500)],
            param_types=[type_oid], param_formats=[1])
        amount = support.fetch_value(connection, "SELECT amount FROM samples")
        return [] if amount == 1500 else [f"the amount 1500 was stored as {amount}"]


support.run_reproduction(reproduce)
