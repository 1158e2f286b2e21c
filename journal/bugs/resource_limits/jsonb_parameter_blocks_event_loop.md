# A 13 kB JSON document that is bound as a jsonb parameter blocks an event loop for seconds and aborts other transactions

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C10, P5
- Expected: 57014 after 1 s, as for the same document in COPY; other sessions continue.
- Got: SELECT 1 in another session takes 10 s, and an unrelated COMMIT gets 40001 (session expired). The SQL text is a plain INSERT.
- Cause: src/coordinator/session/query/value_formats.h:33 parses a value below 64 KiB on the loop, and Bind runs outside any computation,
  so the checkpoints of json_parser.cc:41 have no effect. A fix for literals in the binder does not cover this path.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a Bind is tried with a bounded cost. If it exceeds that or fails, it starts again as a computation, as a long message does.

Test: `tests/regressions/resource_limits/jsonb_parameter_blocks_event_loop.py`.
