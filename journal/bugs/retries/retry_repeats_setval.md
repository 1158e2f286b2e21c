# A server-side retry runs setval() a second time, so other sessions draw the same sequence value twice

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G16, D15
- Expected: The client sent setval() once, and moved the sequence forward. It takes effect once, and the two invoices get different numbers.
- Got: Both committed invoices have the number 1001, and no statement fails.
- Cause: src/sql/catalog/catalog_functions.cc:171-176 changes the counter outside the transaction, and does not call
    SessionState::PreventRetry(). The retry (src/coordinator/session/protocol/session.cc:219-223) moves the counter back.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: setval(), pg_cancel_backend() and pg_terminate_backend() call `PreventRetry()`. A later conflict of that transaction gives the client 40001.

Test: `tests/regressions/retries/retry_repeats_setval.py`.
