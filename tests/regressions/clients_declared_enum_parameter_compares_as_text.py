"""A parameter that the driver declares with an enum's OID is treated as text: a guarded UPDATE stores a status that its condition excludes.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: C1, Q1, D17
Expected: With psycopg's register_enum(), the parameter has the enum's type and order, as in PostgreSQL: 'archived' < 'settled' is
    false, so no row changes; and UPDATE ... FROM (VALUES (%s, %s)) assigns it to the enum column.
Got: The comparison is alphabetical, and the row becomes 'archived'. greatest() returns the lower label. The VALUES form fails with 42804.
Cause: src/coordinator/session/protocol/extended_query.cc:16-18 discards every declared OID of an enum, enum array or domain, and infers
    the type from the parameter's use, which defaults to text.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import enum

import psycopg
import psycopg.types.enum

import support

Status = enum.Enum("Status", "pending settled archived")
CASES = [
    ("UPDATE payments SET status = {} WHERE {} < 'settled' RETURNING status::text", [Status.archived, Status.archived], []),
    ("SELECT greatest({}, {})::text", [Status.settled, Status.archived], [("archived",)]),
    ("UPDATE payments SET status = new_status FROM (VALUES (1, {})) AS changes (payment_id, new_status) WHERE id = payment_id RETURNING id",
     [Status.settled], [(1,)]),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TYPE status AS ENUM ('pending', 'settled', 'archived')")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, status status); INSERT INTO payments VALUES (1, 'pending')")
        psycopg.types.enum.register_enum(psycopg.types.enum.EnumInfo.fetch(connection, "status"), connection, Status)
        for template, parameters, expected in CASES:
            statement = template.replace("{}", "%s::status" if is_control else "%s")
            try:
                result = connection.execute(statement, parameters).fetchall()
            except psycopg.Error as error:
                result = error.sqlstate
            if result not in (expected, "0A000"):
                violations.append(f"{statement}: got {result}, expected {expected}")
    return violations


support.run_reproduction(reproduce)
