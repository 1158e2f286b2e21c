# Binary COPY FROM refuses an array of enums that another database has written

Found by a model-run comparison of COPY with PostgreSQL 15.

- Severity: needless failure
- Trigger: plain use
- Promise: C12
- Expected: the row loads. PostgreSQL 15 ignores the element type's OID unless both OIDs are built in, because other OIDs differ between databases.
- Got: 42804, "binary data has array element type N instead of expected M". An array of citext from PostgreSQL fails too.
- Cause: ReadArray() in src/sql/types/binary_format.cc requires equal OIDs for every element type.

Fix: PostgreSQL's rule, also for binary parameters: the OIDs must be equal only if both are below 10000. The elements are parsed as the expected type. Cost: none.

Test: `tests/regressions/copy_command/binary_copy_refuses_enum_array.py`.
