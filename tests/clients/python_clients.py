"""Each function uses one driver as an application would, and yields what it observes."""

import asyncio
import datetime
import decimal
import io
import uuid
import warnings

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import sqlalchemy
import sqlalchemy.orm

VALUES = {
    "int8": -(2**40),
    "numeric": decimal.Decimal("-1234.500"),
    "float8": 0.1,
    "bool": True,
    "text": "żó 'a' \\",
    "bytea": b"\x00\xff",
    "uuid": uuid.UUID(int=7),
    "date": datetime.date(2024, 2, 29),
    "time": datetime.time(1, 2, 3, 4),
    "timestamp": datetime.datetime(2024, 1, 2, 3, 4, 5, 6),
    "timestamptz": datetime.datetime(2024, 1, 2, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=-1, seconds=5),
    "int8[]": [1, None],
    "numeric[]": [decimal.Decimal("1.5")],
}
CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY, name text)"
ITEMS = [(index, f"item {index}") for index in range(10)]


def use_psycopg2(url):
    connection = psycopg2.connect(url)
    psycopg2.extras.register_uuid()
    cursor = connection.cursor()
    for type_name, value in VALUES.items():
        cursor.execute(f"SELECT %s::{type_name}", [value])
        result = cursor.fetchone()[0]
        yield bytes(result) if type_name == "bytea" else result
    cursor.execute(CREATE_ITEMS)
    psycopg2.extras.execute_values(cursor, "INSERT INTO items VALUES %s", ITEMS)
    cursor.copy_from(io.StringIO("20\t\\N\n"), "items")
    with connection.cursor("named") as named_cursor:
        named_cursor.itersize = 4
        named_cursor.execute("SELECT * FROM items ORDER BY id")
        yield from named_cursor
    try:
        cursor.execute("INSERT INTO items VALUES (1)")
    except psycopg2.IntegrityError as error:
        yield error.pgcode, error.diag.constraint_name, error.diag.table_name
    connection.reset()
    cursor.execute("SELECT to_regclass('items')")
    yield cursor.fetchone()
    connection.close()


def use_psycopg3(url):
    with psycopg.connect(url, autocommit=True) as connection:
        for type_name, value in VALUES.items():
            for placeholder, is_binary in (("%t", False), ("%b", True)):
                query = f"SELECT {placeholder}::{type_name}"
                yield connection.execute(query, [value], binary=is_binary).fetchone()
        yield psycopg.types.TypeInfo.fetch(connection, "jsonb").array_oid
        connection.execute(CREATE_ITEMS)
        connection.cursor().executemany("INSERT INTO items VALUES (%s, %s)", ITEMS)
        with connection.pipeline(), connection.transaction():
            cursors = [
                connection.execute(
                    "UPDATE items SET name = name || '!' WHERE id = %s RETURNING name", [index % 3]
                )
                for index in range(8)
            ]
        yield from (cursor.fetchone() for cursor in cursors)
        with connection.transaction():
            with connection.transaction(force_rollback=True):
                connection.execute("DELETE FROM items")
            with connection.cursor().copy("COPY items FROM STDIN") as copy:
                copy.write_row((20, "tab\there"))
            with connection.cursor("named") as cursor:
                yield from cursor.execute("SELECT * FROM items WHERE id > %s ORDER BY id", [1])
        connection.execute("DROP TABLE items")


async def use_asyncpg_pool(url):
    results = []
    async with asyncpg.create_pool(url, min_size=2, max_size=2) as pool:
        for type_name, value in VALUES.items():
            results.append(await pool.fetchval(f"SELECT $1::{type_name}", value))
        await pool.execute(CREATE_ITEMS)
        await pool.executemany("INSERT INTO items VALUES ($1, $2)", ITEMS)
        results.append(await pool.copy_records_to_table("items", records=[(20, None)]))
        results += await asyncio.gather(
            *(pool.fetchval("SELECT name FROM items WHERE id = $1", index) for index in range(6))
        )
        async with pool.acquire() as connection, connection.transaction():
            query = "SELECT * FROM items WHERE id <> ALL ($1) ORDER BY id"
            results += [tuple(row) async for row in connection.cursor(query, [1, 2], prefetch=3)]
        try:
            await pool.execute("SELECT pg_sleep(600)", timeout=0.5)
        except asyncio.TimeoutError:
            results.append("canceled")
        await pool.execute("DROP TABLE items")
    return results


def use_asyncpg(url):
    return asyncio.run(use_asyncpg_pool(url))


def use_sqlalchemy_orm(url):
    base = sqlalchemy.orm.declarative_base()

    class Customer(base):
        __tablename__ = "customers"
        id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
        name = sqlalchemy.Column(sqlalchemy.String(40), unique=True, nullable=False)
        payments = sqlalchemy.orm.relationship("Payment", order_by="Payment.id", cascade="all")

    class Payment(base):
        __tablename__ = "payments"
        id = sqlalchemy.Column(sqlalchemy.BigInteger, primary_key=True)
        customer_id = sqlalchemy.Column(sqlalchemy.ForeignKey(Customer.id), index=True)
        amount = sqlalchemy.Column(sqlalchemy.Numeric(12, 2))

    engine = sqlalchemy.create_engine(url)
    base.metadata.create_all(engine)
    base.metadata.create_all(engine)  # Finds the tables, and so creates nothing.
    with sqlalchemy.orm.Session(engine) as session:
        for name in "abc":
            session.add(Customer(name=name, payments=[Payment(amount=1.5), Payment(amount=2)]))
        session.commit()
        session.delete(session.query(Customer).filter_by(name="b").with_for_update().one())
        session.commit()
        query = session.query(Customer).options(sqlalchemy.orm.joinedload(Customer.payments))
        for customer in query.order_by(Customer.name).limit(5):
            yield customer.name, [payment.amount for payment in customer.payments]
    base.metadata.drop_all(engine)
    engine.dispose()


def use_sqlalchemy_reflection(url):
    engine = sqlalchemy.create_engine(url)
    inspector = sqlalchemy.inspect(engine)
    yield inspector.get_schema_names(), inspector.get_view_names()
    yield sorted(inspector.get_table_names()), sorted(inspector.get_sequence_names())
    for table, schema in (("accounts", None), ("entries", None), ("Event Log", "audit")):
        for subject in (
            "columns",
            "pk_constraint",
            "foreign_keys",
            "indexes",
            "unique_constraints",
            "check_constraints",
            "table_comment",
        ):
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", "Skipped unsupported reflection of expression")
                yield repr(getattr(inspector, f"get_{subject}")(table, schema))
    engine.dispose()
