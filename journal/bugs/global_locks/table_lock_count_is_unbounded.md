# The sessions of an event loop can lock any number of tables, although all these locks are copied into single messages

Found by a model's reading of the code.

- Severity: crash
- Trigger: plain use
- Promise: L14
- Expected: a limit, with a clear error.
- Got: 385 sessions locked 4,096 tables each without an error. The overflow itself, which fails a check on the manager at 256 MiB, needs about 60 million locks and was not run.
- Cause: only the number of requests was limited, and one `LOCK TABLE` names any number of tables.

Fix: the requests of one loop name at most 262,144 tables. A further table lock fails with 53200. That is about 1 MB of a `LockView`.
The view has the `SHARE` and stronger locks of all loops, so over 200 loops that are all at the limit could still exceed a message's size.
The implicit locks that a waiting transaction reports count toward the limit, but are not refused by it.

Test: `tests/regressions/global_locks/table_lock_count_is_unbounded.py`.
