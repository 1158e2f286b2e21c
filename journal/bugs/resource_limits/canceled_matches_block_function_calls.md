# After four slow regular expression matches have timed out, every function call on a large value waits for them

Found by the model-run tests of the area `stalls`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14
- Expected: md5() of 1 MB returns at once.
- Got: it reaches its statement_timeout of 3 s.
- Cause: RE2 has no checkpoint, so a canceled match keeps its thread, and all large calls of an event loop shared four threads.

Fix: calls whose estimated cost is at least 2^27 have four threads of their own on each loop. The estimate of a match on a large text includes the pattern's steps per byte.

Remaining: a canceled match still runs to its end, and four of them delay other calls of that cost.

Test: `tests/regressions/resource_limits/canceled_matches_block_function_calls.py`.
