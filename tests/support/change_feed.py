"""A consumer of pgoutput that describes each message by a string."""

import dataclasses
import io
import struct

from support import wire


def parse_lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn):
    return f"{lsn >> 32:X}/{lsn & 0xffffffff:X}"


def read_current_lsn(connection):
    return parse_lsn(connection.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0])


class FeedError(Exception):
    def __init__(self, fields):
        super().__init__(f"{fields['C']}: {fields['M']}")


class MessageReader(io.BytesIO):
    def read_integer(self, code):
        return struct.unpack("!" + code, self.read(struct.calcsize(code)))[0]

    def read_string(self):
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def read_value(self):
        kind = self.read(1)
        if kind == b"n":
            return "NULL"
        value = self.read(self.read_integer("i"))
        return value.hex() if kind == b"b" else value.decode()

    def read_tuples(self):
        return " ".join(
            f"{kind.decode()}({','.join(self.read_value() for _ in range(self.read_integer('h')))})"
            for kind in iter(lambda: self.read(1), b""))


@dataclasses.dataclass
class Transaction:
    transaction_id: int
    commit_time_us: int
    end_lsn: int = 0
    changes: list = dataclasses.field(default_factory=list)  # As in "U table K(1,NULL) N(2,a)".


class FeedConnection(wire.WireConnection):
    def __init__(self, url, **parameters):
        super().__init__(url)
        self.log_in(replication="database", **parameters)
        self.table_names = {}
        self.type_names = {}
        self.relations = {}  # By name: the replica identity and the columns.

    def run_command(self, text):
        """Returns the rows, or raises FeedError."""
        self.send(wire.encode_query(text))
        messages = self.read_messages()
        for message_type, body in messages:
            if message_type == "E":
                raise FeedError(wire.decode_fields(body))
        return [[value and value.decode() for value in wire.decode_row(body)]
                for message_type, body in messages if message_type == "D"]

    def read_stream_message(self):
        message_type, body = self.read_message()
        if message_type == "E":
            self.read_messages()
            raise FeedError(wire.decode_fields(body))
        return MessageReader(body)

    def start_stream(self, slot="feed", publications="feed", lsn=0, options=""):
        self.send(wire.encode_query(
            f"START_REPLICATION SLOT {slot} LOGICAL {format_lsn(lsn)} "
            f"(proto_version '1', publication_names '{publications}'{options})"))
        self.read_stream_message()
        return self

    def confirm_lsn(self, lsn):
        self.send(wire.encode_message("d", b"r" + struct.pack("!QQQqB", lsn, lsn, lsn, 0, 1)))

    def stop_stream(self):
        self.send(wire.encode_message("c"))
        return [summary for summary in self.read_summaries() if not summary.startswith("d")]

    def read_relation(self, reader):
        table_id, _, name = reader.read_integer("I"), reader.read_string(), reader.read_string()
        self.table_names[table_id] = name
        self.relations[name] = [reader.read(1).decode()]
        for _ in range(reader.read_integer("h")):
            is_key, column = reader.read_integer("B"), reader.read_string()
            type_id, modifier = reader.read_integer("I"), reader.read_integer("i")
            self.relations[name].append(
                (column, is_key, self.type_names.get(type_id, type_id), modifier))

    def read_transactions(self, end_lsn):
        """Reads until the server reports that it has sent everything up to `end_lsn`."""
        transactions = []
        self.confirm_lsn(0)
        while True:
            reader = self.read_stream_message()
            if reader.read(1) == b"k":
                if reader.read_integer("Q") >= end_lsn:
                    return transactions
                self.confirm_lsn(0)
                continue
            reader.seek(25)
            kind = reader.read(1).decode()
            if kind == "B":
                _, time_us, transaction_id = struct.unpack("!QqI", reader.read())
                transactions.append(Transaction(transaction_id, time_us))
            elif kind == "C":
                transactions[-1].end_lsn = struct.unpack("!BQQq", reader.read())[2]
            elif kind == "R":
                self.read_relation(reader)
            elif kind == "Y":
                type_id = reader.read_integer("I")
                self.type_names[type_id] = f"{reader.read_string()}.{reader.read_string()}"
            elif kind == "T":
                table_count, _ = reader.read_integer("I"), reader.read_integer("B")
                names = [self.table_names[reader.read_integer("I")] for _ in range(table_count)]
                transactions[-1].changes.append("T " + " ".join(sorted(names)))
            else:
                name = self.table_names[reader.read_integer("I")]
                transactions[-1].changes.append(f"{kind} {name} {reader.read_tuples()}")

    def read_changes(self, connection):
        """Returns the changes of each transaction that `connection` sees as committed."""
        return [item.changes for item in self.read_transactions(read_current_lsn(connection))]
