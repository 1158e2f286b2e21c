# COPY FROM refuses six of PostgreSQL's single-byte encodings

Found by a model-run comparison of COPY with PostgreSQL 15.

- Severity: needless failure
- Trigger: plain use
- Promise: C12, C13
- Expected: each file loads, as in PostgreSQL 15.
- Got: 0A000 for WIN874, WIN1255 and WIN1258, which Excel saves in Thai, Hebrew and Vietnamese locales, and for WIN866, KOI8R and KOI8U.
- Cause: EncodingConverter::Create() in src/coordinator/session/copy/encoding_converter.cc accepts only names that start with latin, iso8859 or cp125.
It excludes CP1255 and CP1258, whose iconv converters hold characters back.

Fix: the converter builds a table of the 256 bytes with iconv, one byte at a time, so it composes nothing and holds nothing back. The six names are accepted.
Cost: 256 conversions for each `COPY` with such an encoding.

Test: `tests/regressions/copy_command/copy_refuses_six_single_byte_encodings.py`.
