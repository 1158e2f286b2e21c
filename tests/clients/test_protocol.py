"""Sends the same messages to a coordinator and to PostgreSQL, and compares the replies."""

import struct

import pytest

from support.wire import (
    COPY_DONE,
    FLUSH,
    SYNC,
    WireConnection,
    encode_bind,
    encode_close,
    encode_copy_data,
    encode_describe,
    encode_execute,
    encode_message,
    encode_parse,
    encode_query,
    encode_statement,
)

SETUP = """
DROP TABLE IF EXISTS items, extra;
CREATE TABLE items (id bigint PRIMARY KEY, amount integer CHECK (amount >= 0), label varchar(5));
INSERT INTO items VALUES (1, 10, 'one'), (2, 20, NULL), (3, 30, 'three');
"""
ALL_ITEMS = "SELECT * FROM items ORDER BY id"
DEPENDENT_WRITES = [
    statement
    for id in range(10, 30)
    for statement in [
        f"INSERT INTO items VALUES ({id}, 1)",
        f"UPDATE items SET amount = amount * 2 + {id} WHERE id = {id} RETURNING amount",
        f"SELECT amount FROM items WHERE id = {id - 1} FOR UPDATE",
        "UPDATE items SET amount = amount + 1",
        f"INSERT INTO items VALUES ({id}, 0), ({id + 100}, 0) ON CONFLICT DO NOTHING"
        if id % 15 == 0
        else f"DELETE FROM items WHERE id = {id - 2} RETURNING *",
    ]
]
LARGE_INSERT = "INSERT INTO items VALUES " + ", ".join(f"({id:40})" for id in range(10, 8000))
BINARY_HEADER = b"PGCOPY\n\377\r\n\0" + bytes(8)

# A step is a simple query, or messages whose replies end with ReadyForQuery, or a pair of messages
# and the type of their last reply.
FLOWS = {
    "empty queries": [
        "",
        " ; -- nothing",
        encode_statement("") + encode_describe("P") + encode_describe("S") + SYNC,
        SYNC,
    ],
    "implicit transaction": [
        "INSERT INTO items VALUES (4, 40); SELECT count(*) FROM items; DELETE FROM items",
        "INSERT INTO items VALUES (5, 50); INSERT INTO items VALUES (6, -1); SELECT 1",
        "INSERT INTO items VALUES (7, 70); COMMIT; INSERT INTO items VALUES (7, 71)",
        "INSERT INTO items VALUES (8, 80); ROLLBACK; INSERT INTO items VALUES (9, 90)",
        "INSERT INTO items VALUES (10, 1); BEGIN; INSERT INTO items VALUES (11, 1)",
        "ROLLBACK",
        "INSERT INTO items VALUES (12, 1); SELECT FROM FROM",
    ],
    "queries that differ in their literals": [
        template.format(literal)
        for template in [
            "SELECT id, 1 FROM items WHERE amount > {} ORDER BY 1 LIMIT 2",
            "SELECT id FROM items WHERE id IN (1, {0}) OR label IN({0})OR false ORDER BY id",
            "SELECT count(*) FROM items WHERE {0} - amount < 0 AND {0} IS NOT NULL",
            "BEGIN; INSERT INTO items VALUES (4, 1, {}) RETURNING label; ROLLBACK",
            "ROLLBACK; UPDATE items SET label = 'a;' || {0}::text /* '1' */ WHERE id = 2 "
            "RETURNING *",
        ]
        for literal in [
            "20", "-20", "- (3)", "2147483647", "2147483648", "-2147483648", "4000000000",
            "-9223372036854775808", "20.5", "2e1", "'20'", "'x'", "'o''e'", "'2'\n'0'", "E'\\x32'",
            "$$2$$", "NULL", "int '2'", "'123456'::varchar(2)", "1x",
        ]
    ],
    "failed block": [
        "BEGIN", "BEGIN", "UPDATE items SET amount = 0", "SELECT missing FROM items", "SELECT 1",
        encode_statement("SELECT 1") + SYNC, "BEGIN", "SHOW work_mem", "COMMIT", "COMMIT",
        "START TRANSACTION", "SELEC", "END", "ABORT",
    ],
    "chained transactions": [
        "BEGIN READ ONLY", "COMMIT AND CHAIN", "DELETE FROM items", "ROLLBACK AND CHAIN",
        "COMMIT", "COMMIT AND CHAIN",
    ],
    "transaction modes": [
        "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SHOW TRANSACTION ISOLATION LEVEL",
        "SHOW transaction_read_only", "SELECT count(*) FROM items", "SET TRANSACTION READ WRITE",
        "ROLLBACK",
        "BEGIN READ ONLY; SELECT id FROM items WHERE id = 1 FOR UPDATE", "ROLLBACK",
        "BEGIN READ ONLY; CREATE TABLE extra (id int)", "ROLLBACK",
        "BEGIN READ ONLY; COPY items FROM STDIN", "ROLLBACK",
        "SET TRANSACTION READ ONLY",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "DELETE FROM items",
        "BEGIN READ WRITE; DELETE FROM items WHERE id = 1; COMMIT",
    ],
    "savepoints": [
        "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a",
        "BEGIN; SAVEPOINT a; UPDATE items SET amount = 1; SAVEPOINT b; DELETE FROM items",
        "ROLLBACK TO b", ALL_ITEMS,
        "INSERT INTO items VALUES (4, 4), (1, 1)", "RELEASE b", "ROLLBACK TO missing",
        "ROLLBACK TO b", ALL_ITEMS,
        "SAVEPOINT b; INSERT INTO items VALUES (5, 5); RELEASE b; ROLLBACK TO b", ALL_ITEMS,
        "ROLLBACK TO a", "ROLLBACK TO b", "ROLLBACK TO a", ALL_ITEMS,
        "SAVEPOINT c; INSERT INTO items VALUES (6, 6); RELEASE c; COMMIT",
    ],
    "savepoints undo definitions, settings and cursors": [
        "BEGIN; DECLARE outer_cursor CURSOR FOR SELECT id FROM items ORDER BY id; SAVEPOINT a",
        "CREATE TABLE extra (id int PRIMARY KEY); INSERT INTO extra VALUES (1)",
        "SET application_name = 'inner'; DECLARE inner_cursor CURSOR FOR SELECT 1",
        "FETCH outer_cursor", "ROLLBACK TO a", "FETCH outer_cursor", "FETCH inner_cursor",
        "ROLLBACK TO a", "SELECT * FROM extra", "ROLLBACK TO a", "COMMIT", "SELECT * FROM extra",
    ],
    "variables": [
        "SET TimeZone = 'Europe/Madrid'", "SELECT timestamptz '2024-07-01 12:00+00'",
        "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SET statement_timeout = '90s'",
        "SHOW timezone", "COMMIT", "SHOW timezone", "SHOW statement_timeout",
        "BEGIN; SET lock_timeout = 60000; SHOW lock_timeout; ROLLBACK; SHOW lock_timeout",
        "SET LOCAL lock_timeout = 1", "SET lock_timeout = 'soon'", "SET lock_timeout = -1",
        "SET missing = 1", "SHOW missing", "SET server_version = 1",
        "SET wallet.user_id = 7", "SELECT current_setting('wallet.user_id')",
        "SELECT set_config('wallet.region', 'eu', true), current_setting('wallet.other', true)",
        "SET search_path = \"My Schema\", public", "SHOW search_path",
        "SET client_min_messages = error", "COMMIT", "RESET ALL", "SHOW statement_timeout",
        "SET application_name = 'a'; SELECT missing", "SHOW application_name",
    ],
    "search path changes a prepared statement": [
        "BEGIN; CREATE SCHEMA other; CREATE TABLE other.items (id bigint)",
        "PREPARE count_items AS SELECT count(id) FROM items", "EXECUTE count_items",
        "SET search_path = other", "EXECUTE count_items", "ROLLBACK", "EXECUTE count_items",
    ],
    "pool reset": [
        "PREPARE first AS SELECT 1; DECLARE held CURSOR WITH HOLD FOR SELECT 1",
        "BEGIN; DISCARD ALL", "ROLLBACK", "DISCARD ALL", "EXECUTE first", "FETCH held",
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL; DEALLOCATE ALL",
    ],
    "maintenance": ["VACUUM ANALYZE items", "ANALYZE", "VACUUM missing", "BEGIN; VACUUM", "END"],
    "SQL prepared statements": [
        "PREPARE add (bigint) AS INSERT INTO items VALUES ($1, $2) RETURNING id",
        "PREPARE add AS SELECT 1", "EXECUTE add (4, 1 + 1)", "EXECUTE add (5)",
        encode_parse("EXECUTE add (6, 6)") + encode_bind() + encode_describe("P")
        + encode_execute() + encode_bind(7, 7, statement="add") + encode_execute() + SYNC,
        "DEALLOCATE add", "DEALLOCATE add", "SELECT $1",
    ],
    "cursors": [
        "DECLARE c CURSOR FOR SELECT 1",
        "BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT id, amount FROM items ORDER BY id",
        "UPDATE items SET amount = 0", "FETCH c", "MOVE 1 IN c", "FETCH ALL FROM c", "FETCH c",
        encode_describe("P", "c") + SYNC, "CLOSE c",
        "DECLARE c BINARY NO SCROLL CURSOR FOR SELECT id FROM items ORDER BY id",
        "FETCH ABSOLUTE 2 FROM c", "FETCH RELATIVE 1 FROM c", "FETCH BACKWARD 1 FROM c",
        "ROLLBACK", "FETCH c",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1; DECLARE c CURSOR FOR SELECT 2", "ROLLBACK",
    ],
    "cursors with hold": [
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id; FETCH c",
        "INSERT INTO items VALUES (4, 4); COMMIT", "DELETE FROM items", "FETCH c",
        "BEGIN; SELECT missing", "ROLLBACK", "FETCH ALL c", "CLOSE c",
        "BEGIN; DECLARE d CURSOR WITH HOLD FOR SELECT 1; ROLLBACK", "FETCH d",
    ],
    "cursor with parameters": [
        "BEGIN",
        encode_statement("DECLARE c CURSOR FOR SELECT id FROM items WHERE id > $1 ORDER BY 1", 1)
        + encode_describe("P", "c") + SYNC,
        encode_parse("FETCH 5 FROM c") + encode_bind(result_formats=[1]) + encode_describe("P")
        + encode_execute(row_limit=1) + encode_execute() + SYNC,
        "COMMIT",
    ],
    "inferred parameter types": [
        encode_parse("UPDATE items SET amount = amount + $1, label = $3 WHERE id = $2", "s")
        + encode_describe("S", "s") + SYNC,
        encode_parse("SELECT $1, $2::date, id FROM items WHERE id = $3", "", [0, 0, 21])
        + encode_describe("S") + SYNC,
        encode_parse("SELECT $2::int") + SYNC,
        encode_bind(5, 1, "uno", statement="s") + encode_describe("P") + encode_execute() + SYNC,
    ],
    "formats": [
        encode_parse("SELECT id, amount, label FROM items WHERE id = $1 OR amount = $2", "s")
        + SYNC,
        *(
            encode_bind(*values, statement="s", formats=formats, result_formats=result_formats)
            + encode_describe("P") + encode_execute() + SYNC
            for values, formats, result_formats in [
                ((struct.pack("!q", 2), None), [1], [1]),
                ((99, struct.pack("!i", 30)), [0, 1], [1, 0, 1]),
                (("x", 1), [], []),
                ((b"\xff", 1), [], []),
                ((1,), [], []),
                ((1, 1), [0, 0, 0], []),
                ((1, 1), [], [0, 0]),
            ]
        ),
    ],
    "statement names": [
        encode_parse("SELECT 1", "s") + encode_parse("SELECT 2", "s") + encode_bind() + SYNC,
        encode_bind(statement="s") + encode_execute() + encode_close("S", "s")
        + encode_close("S", "missing") + encode_close("P", "missing") + SYNC,
        encode_bind(statement="s") + SYNC,
        encode_describe("S", "s") + SYNC,
        encode_execute("missing") + SYNC,
        encode_parse("SELECT 1; SELECT 2") + SYNC,
        encode_bind() + SYNC,
    ],
    "row limits": [
        (encode_parse(ALL_ITEMS) + encode_bind() + encode_execute(row_limit=2) + FLUSH, "s"),
        encode_execute(row_limit=1) + encode_execute(row_limit=1) + encode_execute() + SYNC,
        encode_execute() + SYNC,
        encode_parse("UPDATE items SET amount = 1") + encode_bind() + encode_execute(row_limit=1)
        + SYNC,
        encode_parse("UPDATE items SET amount = 2 RETURNING amount") + encode_bind()
        + encode_execute(row_limit=1) + SYNC,
        encode_statement("DELETE FROM items WHERE id = 1") + encode_execute() + SYNC,
    ],
    "named portals": [
        "BEGIN",
        encode_parse(ALL_ITEMS, "s") + encode_bind(statement="s", portal="a")
        + encode_bind(statement="s", portal="b") + encode_execute("a", 1) + SYNC,
        "DELETE FROM items",
        encode_execute("b", 2) + encode_execute("a") + encode_close("P", "a") + SYNC,
        "FETCH b",
        encode_bind(statement="s", portal="b") + SYNC,
        "ROLLBACK",
        encode_execute("b") + SYNC,
    ],
    "pipelines": [
        encode_parse("INSERT INTO items VALUES ($1, $2)")
        + b"".join(encode_bind(id, id) + encode_execute() for id in range(4, 2000)) + SYNC,
        "DELETE FROM items WHERE id > 5",
        encode_statement("DELETE FROM items") + encode_statement("SELECT * FROM missing")
        + encode_statement("SELECT 1") + encode_query("SELECT 2") + SYNC,
        encode_statement("BEGIN") + encode_statement("UPDATE items SET amount = $1", 7)
        + encode_statement("COMMIT") + encode_statement("DELETE FROM items")
        + encode_statement("ROLLBACK") + SYNC,
        encode_statement("INSERT INTO items VALUES (6, 6)") + encode_query("SELECT missing"),
    ],
    "pipelined writes that depend on each other": [
        encode(statements) + ending
        for encode, ending in [
            (lambda statements: b"".join(map(encode_statement, statements)), SYNC),
            (lambda statements: encode_query(";".join(statements)), b""),
        ]
        for statements in [
            [*DEPENDENT_WRITES, ALL_ITEMS, "DELETE FROM items WHERE id > 3"],
            [*DEPENDENT_WRITES[:9], "INSERT INTO items VALUES (1)", *DEPENDENT_WRITES[9:]],
            [*DEPENDENT_WRITES, "UPDATE items SET amount = -1 WHERE id = 2", "DELETE FROM missing"],
            ["BEGIN", *DEPENDENT_WRITES, "DELETE FROM items WHERE id > 3", "COMMIT", ALL_ITEMS],
        ]
    ],
    "large statements": [
        f"INSERT INTO items VALUES (4); {LARGE_INSERT}; SELECT count(*) FROM items; ROLLBACK",
        f"{LARGE_INSERT}, ('x')",
        f"{LARGE_INSERT}, ((",
        encode_statement("INSERT INTO items VALUES (4)") + encode_statement(LARGE_INSERT)
        + encode_statement("DELETE FROM items WHERE id > $1", 11) + SYNC,
    ],
    "changed result type": [
        encode_parse(ALL_ITEMS, "all") + encode_parse("SELECT count(*) FROM items", "count") + SYNC,
        "DROP TABLE items; CREATE TABLE items (id text)",
        encode_bind(statement="count") + encode_execute() + SYNC,
        encode_bind(statement="all", portal="p") + encode_execute("p") + SYNC,
    ],
    "copy in": [
        (encode_query("COPY items FROM STDIN"), "G"),
        encode_copy_data("4\t4") + FLUSH + encode_copy_data("0\t\\N\n5\t50\ta\\tb\n\\.\n")
        + COPY_DONE,
        encode_query("COPY items (label, id) FROM STDIN csv header; SELECT count(*) FROM items")
        + encode_copy_data('label,id\r\n"a,""b",6\r\n,7\r\n"",8') + COPY_DONE,
        encode_statement("COPY items (id) FROM STDIN (FORMAT binary)") + SYNC
        + encode_copy_data(BINARY_HEADER + struct.pack("!hiqh", 1, 8, 9, -1)) + COPY_DONE + SYNC,
        encode_query("COPY items FROM STDIN (FORMAT csv, DELIMITER ';', NULL 'n', QUOTE '''', "
                     "FORCE_NOT_NULL (label), HEADER match) WHERE id < 11")
        + encode_copy_data("id;amount;label\n10;n;n\n11;1;';'\n") + COPY_DONE,
    ],
    "copy in with a single-byte encoding": [
        encode_query(f"COPY items FROM STDIN (FORMAT csv, ENCODING '{encoding}')")
        + encode_copy_data(b"%d,1,%b\n" % (id, label)) + COPY_DONE
        for id, (encoding, label) in enumerate(
            [("WIN1252", b"\x80\xfc"), ("windows-1250", b"\xf8"), ("LATIN1", b"\xe9\xa4"),
             ("LATIN9", b"\xa4"), ("ISO-8859-2", b"\xf8"), ("UTF8", b"\xc3\xa9"),
             ("WIN1252", b"\x81")],
            start=4,
        )
    ],
    "failed copy in": [
        *(
            encode_query("COPY items FROM STDIN") + encode_copy_data("4\t4\ta\n") + rest
            for rest in [
                encode_message("f", b"canceled\0"),
                encode_copy_data("5\tx\ta\n") + encode_copy_data("6\t6\ta\n") + COPY_DONE,
                encode_copy_data("5\t5\n") + COPY_DONE,
                encode_copy_data("5\t5\ttoo long\n") + COPY_DONE,
                encode_copy_data(b"5\t5\t\xe9\n") + COPY_DONE,
                encode_copy_data("1\t1\ta\n") + COPY_DONE,
                encode_copy_data("5\t-1\ta\n") + COPY_DONE,
            ]
        ),
    ],
    "copy out": [
        "UPDATE items SET label = E'a,\"\\n\\\\' WHERE id = 1",
        f"COPY ({ALL_ITEMS}) TO STDOUT",
        f"COPY ({ALL_ITEMS}) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (id), ESCAPE '\\')",
        f"COPY ({ALL_ITEMS}) TO STDOUT WITH DELIMITER AS '|' NULL AS ''",
        "DELETE FROM items WHERE id > 1",
        encode_statement("COPY items (label, id) TO STDOUT") + SYNC,
    ],
    "invalid copy options": [
        f"COPY items TO STDOUT ({options})"
        for options in [
            "FORMAT xml", "FORMAT csv, FORMAT csv", "DELIMITER 'ab'", "DELIMITER 'a'", "QUOTE '!'",
            "FORMAT binary, NULL ''", "FORMAT binary, HEADER", "HEADER match", "HEADER maybe",
            "FORMAT csv, QUOTE ','", "FORMAT csv, FORCE_NULL (id)", "FORMAT csv, NULL ','", "other",
        ]
    ],
    "malformed bodies": [
        encode_parse("SELECT 1") + encode_message("B", b"\0\0\0") + SYNC,
        encode_message("P", b"\0SELECT 1\0\0\0extra") + SYNC,
        encode_message("D", b"X\0") + SYNC,
        encode_message("E", b"") + SYNC,
        encode_message("Q", b"no terminator"),
        encode_query(b"SELECT '\xff'"),
        encode_copy_data("stray") + COPY_DONE + SYNC,
    ],
}


def remove_description_before_error(summaries):
    """PostgreSQL evaluates constants before it sends RowDescription, and a coordinator after."""
    return [
        summary
        for summary, following in zip(summaries, [*summaries[1:], ""], strict=True)
        if not (summary.startswith("T ") and following.startswith("ERROR"))
    ]


def run_flow(url, steps):
    with WireConnection(url) as connection:
        connection.log_in().run_query(SETUP)
        replies = []
        for step in [*steps, ALL_ITEMS]:
            messages, last_type = step if isinstance(step, tuple) else (step, "Z")
            connection.send(encode_query(messages) if isinstance(messages, str) else messages)
            summaries = connection.read_summaries(last_type)
            replies.append((messages[:200], remove_description_before_error(summaries)))
        return replies


@pytest.mark.parametrize("name", FLOWS)
def test_replies_match_postgresql(cluster, postgresql_url, name):
    expected = run_flow(postgresql_url, FLOWS[name])
    for actual_reply, expected_reply in zip(
        run_flow(cluster.get_urls()[0], FLOWS[name]), expected, strict=True
    ):
        assert actual_reply == expected_reply


def test_parameter_statuses_match_postgresql(cluster, postgresql_url):
    parameters = []
    for url in (cluster.get_urls()[0], postgresql_url):
        with WireConnection(url) as connection:
            connection.log_in(client_encoding="'utf-8'", DateStyle="ISO", TimeZone="Etc/UTC",
                              extra_float_digits="2", options=r"-c application_name=a\ b")
            assert connection.parameters.pop("server_version").startswith("15.")
            assert connection.parameters.pop("session_authorization") == connection.options["user"]
            parameters.append(connection.parameters)
    assert parameters[0] == parameters[1]
