# The order of buffered rounds

No bug was seen. The test covers the fix of [repeated_truncation_stalls_stream](repeated_truncation_stalls_stream.md). It passes without that fix too, and fails if the decoder skips the evicted rounds.

Test: `tests/regressions/change_feed/buffered_rounds_keep_order.py`.
