# COPY names no line for 22P05, and no column for a domain's violation

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: promise
- Trigger: plain use
- Promise: C12
- Expected: the error's context has the line, and for a domain the column, as in PostgreSQL 15.
- Got: no context for 22P05, and only the line for a domain.
- Cause: a whole CopyData message was converted before its rows were parsed. Domains are checked on a data node, which reported only the row.

Fix: the bytes before the undefined one are parsed first. A data node names the column, which only COPY shows. The context still omits the value.

Test: `test_copy_conversion_error_names_the_line` and `test_copy_domain_error_names_the_column` in `tests/clients/test_sessions.py`.
