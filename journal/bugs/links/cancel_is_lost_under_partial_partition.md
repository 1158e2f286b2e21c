# While one coordinator has no IP route to another, most pg_cancel_backend() calls between them have no effect, although third hosts reach both. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: C8, G8
- Expected: all 5 statements are canceled through a third host.
- Got: 4 of the 5 statements keep running.
- Cause: each request opens a new link and is never repeated (src/coordinator/session/host/session_directory.cc:111-128), but after a refusal
only one new link per peer and 0.5 s tries the forwarders (src/routing/channel.cc:137). pg_terminate_backend(), cancel requests,
SET TRANSACTION SNAPSHOT and pg_stat_activity use the same path.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the same as for `links/reset_filter_aborts_open_transactions`: a refused direct probe no longer closes a channel before the forwarders have
been probed.

Test: `tests/regressions/links/cancel_is_lost_under_partial_partition.py`.
