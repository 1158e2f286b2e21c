"""A PostgreSQL protocol client that sends exactly the messages it is given."""

import base64
import functools
import hashlib
import hmac
import socket
import struct

from psycopg.conninfo import conninfo_to_dict

PROTOCOL_VERSION = 3 << 16
CANCEL_REQUEST_CODE = 80877102
TLS_REQUEST_CODE = 80877103


def encode_strings(*texts):
    return b"".join((text if isinstance(text, bytes) else text.encode()) + b"\0" for text in texts)


def encode_list(code, items):
    return struct.pack(f"!H{len(items)}{code}", len(items), *items)


def encode_value(value):
    if value is None:
        return struct.pack("!i", -1)
    data = value if isinstance(value, bytes) else str(value).encode()
    return struct.pack("!i", len(data)) + data


def encode_message(message_type, body=b""):
    return message_type.encode() + struct.pack("!i", len(body) + 4) + body


def encode_startup(version=PROTOCOL_VERSION, **parameters):
    items = [text for item in parameters.items() for text in item]
    return encode_message("", struct.pack("!i", version) + encode_strings(*items, ""))


def encode_query(text):
    return encode_message("Q", encode_strings(text))


def encode_parse(text, name="", type_oids=()):
    return encode_message("P", encode_strings(name, text) + encode_list("I", type_oids))


def encode_bind(*values, statement="", portal="", formats=(), result_formats=()):
    return encode_message(
        "B",
        encode_strings(portal, statement)
        + encode_list("h", formats)
        + struct.pack("!H", len(values))
        + b"".join(map(encode_value, values))
        + encode_list("h", result_formats),
    )


def encode_describe(kind, name=""):
    return encode_message("D", kind.encode() + encode_strings(name))


def encode_close(kind, name=""):
    return encode_message("C", kind.encode() + encode_strings(name))


def encode_execute(portal="", row_limit=0):
    return encode_message("E", encode_strings(portal) + struct.pack("!i", row_limit))


def encode_statement(text, *values):
    return encode_parse(text) + encode_bind(*values) + encode_execute()


def encode_copy_data(data):
    return encode_message("d", data if isinstance(data, bytes) else data.encode())


SYNC = encode_message("S")
FLUSH = encode_message("H")
COPY_DONE = encode_message("c")


def decode_fields(body):
    """Returns the fields of an ErrorResponse or a NoticeResponse by their codes."""
    return {chr(field[0]): field[1:].decode() for field in body.split(b"\0") if field}


def decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        (size,) = struct.unpack_from("!i", body, offset)
        values.append(None if size < 0 else body[offset + 4 : offset + 4 + size])
        offset += 4 + max(size, 0)
    return values


def decode_row_description(body):
    """Returns each column's name, type, size, modifier and format."""
    columns, rest = [], body[2:]
    while rest:
        name, rest = rest.split(b"\0", 1)
        columns.append((name.decode(), *struct.unpack_from("!6xIhih", rest)))
        rest = rest[18:]
    return columns


def summarize_message(message_type, body):
    """Keeps what must be the same on every server: no wording, and no table OIDs."""
    if message_type in "EN":
        fields = decode_fields(body)
        return f"{fields['V']} {fields['C']}"
    if message_type in "CZ":
        return f"{message_type} {body.decode().rstrip(chr(0))}"
    decode = {"D": decode_row, "T": decode_row_description}.get(message_type, bytes)
    return f"{message_type} {decode(body)}" if body else message_type


derive_key = functools.cache(hashlib.pbkdf2_hmac)


class WireConnection:
    """A socket to the server of `url`. log_in() runs the start-up."""

    def __init__(self, url):
        self.options = conninfo_to_dict(url)
        self.socket = socket.create_connection((self.options["host"], self.options["port"]), 60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.parameters = {}
        self.cancel_key = None

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self.input.close()
        self.socket.close()

    def send(self, *messages):
        self.socket.sendall(b"".join(messages))

    def read_message(self):
        """Returns the type and the body, or None once the server has closed the connection."""
        try:
            header = self.input.read(5)
        except ConnectionResetError:
            return None
        if not header:
            return None
        return chr(header[0]), self.input.read(struct.unpack("!i", header[1:])[0] - 4)

    def read_messages(self, last_type="Z"):
        messages = []
        while message := self.read_message():
            messages.append(message)
            if message[0] == last_type:
                break
        return messages

    def read_summaries(self, last_type="Z"):
        return [summarize_message(*message) for message in self.read_messages(last_type)]

    def run_query(self, text):
        self.send(encode_query(text))
        return self.read_summaries()

    def authenticate(self):
        client_first = b"n=,r=test"
        self.send(encode_message("p", b"SCRAM-SHA-256\0" + encode_value(b"n,," + client_first)))
        server_first = self.read_message()[1][4:]
        nonce, salt, iterations = (item[2:] for item in server_first.split(b","))
        password = self.options["password"].encode()
        salted_password = derive_key("sha256", password, base64.b64decode(salt), int(iterations))
        client_key = hmac.digest(salted_password, b"Client Key", "sha256")
        client_final = b"c=biws,r=" + nonce
        transcript = b",".join([client_first, server_first, client_final])
        signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
        proof = bytes(left ^ right for left, right in zip(client_key, signature, strict=True))
        self.send(encode_message("p", client_final + b",p=" + base64.b64encode(proof)))

    def log_in(self, **parameters):
        self.send(encode_startup(user=self.options["user"], database=self.options["dbname"],
                                 **parameters))
        self.read_messages("R")
        self.authenticate()
        for message_type, body in self.read_messages():
            assert message_type != "E", decode_fields(body)
            if message_type == "S":
                name, value, _ = body.decode().split("\0")
                self.parameters[name] = value
            elif message_type == "K":
                self.cancel_key = body
        return self


def send_cancel_request(url, cancel_key):
    """Returns when the server has processed the request."""
    with WireConnection(url) as connection:
        connection.send(encode_message("", struct.pack("!i", CANCEL_REQUEST_CODE) + cancel_key))
        assert connection.read_message() is None
