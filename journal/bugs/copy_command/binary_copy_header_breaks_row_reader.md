# psycopg cannot read the rows of a binary COPY TO

Found by a model-run tester of d0d242a9, with the test suite of psycopg 3.1.7.

Symptom: `Copy.rows()` and `Copy.read_row()` fail with `struct.error` for every binary `COPY TO STDOUT`. Clients that concatenate the messages are not affected.

Cause: `CopyWriter::WriteHeader()` sends the binary header as a CopyData message of its own. PostgreSQL sends one message for each row, with the header in the first, or in the trailer's if there is no row.

Fix: the binary header starts the message of the first row, or that of the trailer. The concatenated bytes are unchanged, and there is no cost.
The test also covers no row, a wide first row, which another thread encodes, and several batches.

Test: `tests/regressions/copy_command/binary_copy_header_breaks_row_reader.py`.
