# With asyncpg, an autocommit UPDATE that is not in the driver's statement cache gets 40001 instead of the server-side retry

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G16, C1
- Expected: docs/clients.md lists one autocommit statement as whole, so the UPDATE waits for the row's holder and then succeeds.
- Got: 40001 at a connection's first execution of the statement, and at every execution with statement_cache_size=0.
- Cause: src/coordinator/session/protocol/session.cc:146 and 168-176. The Flush after asyncpg's Parse and Describe removes the checkpoint,
    and Bind sets no new one because the implicit transaction is already open, although it has executed nothing.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a Flush ends an implicit transaction that has executed nothing, so the later Bind begins one that can be whole.

Test: `tests/regressions/retries/asyncpg_autocommit_write_is_not_retried.py`.
