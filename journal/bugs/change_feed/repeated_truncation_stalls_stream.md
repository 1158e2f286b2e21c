# Repeated truncations that are not sent stall a stream

Found by a model-run tester. The subscriber had the rows after about 150 s, without an error. d0d242a9 is about as slow. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/repeated_truncation_stalls_stream.py`.
