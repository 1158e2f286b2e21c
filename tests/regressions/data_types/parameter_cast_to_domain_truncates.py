"""A parameter that is cast to a domain over varchar(n) is silently truncated and stored, where PostgreSQL refuses it.

Severity: loss
Trigger: plain use
Promise: Q1, D17
Expected: As in PostgreSQL, `$1::account_number` gives the parameter the domain's type, and a value of 10 characters fails with 22001.
Got: The INSERT succeeds, and stores the first 8 characters.
Cause: src/sql/binder/bind_expression.cc:312 infers the domain's base type without its length for the parameter, and then applies
    an explicit cast, which truncates.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE DOMAIN account_number AS varchar(8); CREATE TABLE payments (id int PRIMARY KEY, payee account_number)")
        cast = "" if is_control else "::account_number"
        try:
            payee = support.fetch_value(connection, f"INSERT INTO payments VALUES (1, %s{cast}) RETURNING payee", ["1234567890"])
        except psycopg.errors.StringDataRightTruncation:
            return []
        return [f"the payee 1234567890 was stored as {payee}"]


support.run_reproduction(reproduce)
