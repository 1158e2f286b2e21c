# After a burst of writes, a member flushes its store up to 20 s late

Two scripts that waited 2 s for that flush failed, and a model-run review of their new waits named this fault.

- Severity: long wait
- Trigger: one ordinary fault
- Promise: P5
- Expected: a restart replays about `store_flush_mb` of the log.
- Got: for 20 s, it replays the whole burst.
- Cause: a flush omits the commits above the horizon, and `TruncateLog()` repeats its request only after further writes or `kFlushRequestInterval`.

Fix: none yet. The request should be repeated when the horizon advances. `start_reads_whole_retained_log` can then restart its member without a wait again.

Test: `tests/regressions/storage/flush_after_burst_is_late.py`.
