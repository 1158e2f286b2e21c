"""What PostgreSQL has and Snapshard lacks must fail with 0A000, not as an unknown name."""

import psycopg

# Omits casts, and the functions with variadic or polymorphic arguments.
FUNCTION_CALLS = """
SELECT format('SELECT pg_catalog.%I(%s) LIMIT 0', proname,
              (SELECT string_agg(format('NULL::%s', type::regtype), ', ')
               FROM unnest(proargtypes) type))
FROM pg_proc p
WHERE pronamespace = 'pg_catalog'::regnamespace
  AND NOT EXISTS (SELECT FROM pg_type t WHERE typtype = 'p' AND t.oid = ANY (proargtypes))
  AND provariadic = 0
  AND prorettype <> 'trigger'::regtype AND p.oid NOT IN (SELECT castfunc FROM pg_cast)
"""
OPERATOR_CALLS = """
SELECT format('SELECT %s %s NULL::%s LIMIT 0',
              'NULL::' || nullif(oprleft, 0)::regtype, oprname, oprright::regtype)
FROM pg_operator
WHERE NOT EXISTS (SELECT FROM pg_type t WHERE typtype = 'p' AND t.oid IN (oprleft, oprright))
"""
RELATION_QUERIES = """
SELECT format('SELECT FROM %s LIMIT 0', oid::regclass) FROM pg_class
WHERE relnamespace::regnamespace::text IN ('pg_catalog', 'information_schema')
  AND relkind IN ('r', 'v') AND relname !~ '^_'
"""


def find_failures(connection, statements, sqlstate):
    assert len(statements) > 100
    failures = []
    for (statement,) in statements:
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            if error.sqlstate == sqlstate:
                failures.append(statement)
    return failures


def test_no_function_of_postgresql_is_undefined(connection, postgresql_connection):
    statements = postgresql_connection.execute(FUNCTION_CALLS).fetchall()
    assert find_failures(connection, statements, "42883") == []


def test_no_operator_of_postgresql_is_undefined(connection, postgresql_connection):
    statements = postgresql_connection.execute(OPERATOR_CALLS).fetchall()
    assert find_failures(connection, statements, "42883") == []


def test_no_parameter_of_postgresql_is_undefined(connection, postgresql_connection):
    statements = postgresql_connection.execute("SELECT 'SHOW ' || name FROM pg_settings").fetchall()
    assert find_failures(connection, statements, "42704") == []


def test_no_system_relation_of_postgresql_is_undefined(connection, postgresql_connection):
    statements = postgresql_connection.execute(RELATION_QUERIES).fetchall()
    assert find_failures(connection, statements, "42P01") == []
