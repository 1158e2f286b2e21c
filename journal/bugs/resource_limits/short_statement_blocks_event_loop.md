# A statement of 11 kB with an IN list of numeric literals such as 7e131000 blocks an event loop and aborts other transactions

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C10, P5
- Expected: The statement ends at statement_timeout, and other sessions continue.
- Got: With statement_timeout = 1 s, SELECT 1 in another session takes 9 s, and an unrelated COMMIT gets 40001 (session expired).
- Cause: src/sql/planner/fragment_builder.cc:69 encodes the fragment on the loop, and row_encoding.cc:44 formats each long numeric as
  text. Also seen to block the loop: three CUBEs with 1,600 further keys (over 12 s; Value::operator== encodes, value.cc:137),
  5,000 regclass literals under a search_path of 30,000 entries (7 s), a cast of 1.5 million names to regclass[] (3 s).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the encoding of a long numeric and the comparison of expressions report their work, so this planning leaves the loop.
See [resource_limits/planning_is_not_preempted](../resource_limits/planning_is_not_preempted.md). The two cases with `regclass` were not examined.

Test: `tests/regressions/resource_limits/short_statement_blocks_event_loop.py`.
