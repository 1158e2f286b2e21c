"""COPY FROM refuses six of PostgreSQL's single-byte encodings.

Severity: needless failure
Trigger: plain use
Promise: C12, C13
Expected: each file loads, as in PostgreSQL 15.
Got: 0A000 for WIN874, WIN1255 and WIN1258, which Excel saves in Thai, Hebrew and Vietnamese locales, and for WIN866, KOI8R and KOI8U.
Cause: EncodingConverter::Create() in src/coordinator/session/copy/encoding_converter.cc accepts only names that start with latin, iso8859 or cp125.
It excludes CP1255 and CP1258, whose iconv converters hold characters back.
"""

import psycopg

import support

PYTHON_CODECS = {"WIN874": "cp874", "WIN1255": "cp1255", "WIN1258": "cp1258", "WIN866": "cp866", "KOI8R": "koi8_r", "KOI8U": "koi8_u"}
DATA = b"\xe0\xe1"


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE customers (name text)")
        for encoding, codec in ({"WIN1251": "cp1251"} if is_control else PYTHON_CODECS).items():
            try:
                with connection.cursor().copy(f"COPY customers FROM STDIN (FORMAT csv, ENCODING '{encoding}')") as copy:
                    copy.write(DATA + b"\r\n")
            except psycopg.errors.FeatureNotSupported as error:
                violations.append(error.diag.message_primary)
                continue
            name = support.fetch_value(connection, "DELETE FROM customers RETURNING name")
            if name != DATA.decode(codec):
                violations.append(f"{encoding}: expected {DATA.decode(codec)!r}, got {name!r}")
    return violations


support.run_reproduction(reproduce)
