# After one query fails with 53200 during a server-side retry, the session's next query skips its first statements: a credit commits without its debit

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P2, G19
- Expected: "BEGIN; debit; credit; COMMIT" runs all four statements, and the total stays 300.
- Got: Only the credit and COMMIT run. The query succeeds, and the total is 310.
- Cause: src/coordinator/session/protocol/simple_query.cc:30-35. A retry parses the text again. If that fails (a text above 32 KiB
    while other sessions hold query memory), BeginStatement() never clears is_rewound_, so the next query starts at checkpoint_statement_index_.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `RecoverFromError()` clears `is_rewound_` whenever it reports an error.

Test: `tests/regressions/retries/failed_retry_skips_statements_of_next_query.py`.
