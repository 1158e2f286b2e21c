# Repeated truncations that are not sent stall a stream

Found by a model-run tester. The subscriber had the rows after about 150 s, without an error. d0d242a9 is about as slow. The test's docstring has the promise, the symptom and the cause.

Fix: one more pass copies the writes of the next rounds into a `RoundBuffer` of 8 MiB, and those rounds are decoded from memory. The messages and their order are the same.
Cost: that buffer, and three reads of the commit instead of two for each round that exceeds it. The number of reads still grows with the size of the split tables' writes: about three for each 4 to 8 MiB.

Test: `tests/regressions/change_feed/repeated_truncation_stalls_stream.py`. `buffered_rounds_keep_order.py` covers the eviction of rounds.
