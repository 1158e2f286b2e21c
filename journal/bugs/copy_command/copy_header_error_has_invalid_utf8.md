# COPY with HEADER match of a file in WIN1252 sends an error message that is not valid UTF-8

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q12, C12
- Expected: An ErrorResponse in UTF-8. PostgreSQL gives 22021 and shows the invalid byte in hexadecimal.
- Got: 22P04 with the header's raw byte 0xe4 in the message.
- Cause: src/pgwire/copy_reader.cc:282-284 formats the field without validating it. The reason of CopyFail is formatted in the same way
    (src/coordinator/session/copy/copy_statement.cc:105).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `WriteDiagnostic()` writes each zero byte and each byte of invalid UTF-8 as `\xNN`, in every field of every error and notice.

Test: `tests/regressions/copy_command/copy_header_error_has_invalid_utf8.py`.
