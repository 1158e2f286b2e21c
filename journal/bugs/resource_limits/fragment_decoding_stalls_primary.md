# One statement with a large plan fragment blocks a primary's event loop, causes an election and aborts other clients' transactions

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, P5
- Expected: The statement runs or is refused; the primary stays, and a transaction on another coordinator commits.
- Got: After the SELECT, the group has another primary, and the unrelated COMMIT gets 40001. The UPDATE did the same in one run
  with one event loop and without the padding.
- Cause: src/datanode/coordinator_link.cc:112 decodes and validates a fragment of up to 128 MiB in one step on the loop. Shared
  subexpressions are encoded once per use (expression.cc:169), and long numerics are parsed from text (row_encoding.cc:66).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a fragment above 1 MiB is decoded off the loop by its first execution. It then never uses a scan thread.
Its decoded plan is still not charged, and is freed on the loop.

Test: `tests/regressions/resource_limits/fragment_decoding_stalls_primary.py`.
