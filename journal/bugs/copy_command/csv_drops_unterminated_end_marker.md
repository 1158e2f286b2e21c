# COPY drops a last CSV line of `\.` without a line ending, which PostgreSQL stores

Found by the model-run tests of the area `clients`.

- Severity: loss
- Trigger: plain use
- Promise: Q1
- Cause: `ReadTextualRow()` took every such line for the end marker.

Fix: in CSV, the marker needs a line ending.

Test: `tests/unit/pgwire/copy_test.cc`.
