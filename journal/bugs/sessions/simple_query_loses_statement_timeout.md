# A statement_timeout that expires just as a simple query gets its snapshot is lost: the statement waits for a row without a bound, and then commits

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: C10, C8
- Expected: 57014 as soon as the coordinator runs again after a stall of 0.4 s.
- Got: With statement_timeout = 300ms, the UPDATE still waits 5 s later, and commits when the row is released. Without any stall,
    this happened to 2 of 5,562 statements with a timeout of 1 or 2 ms.
- Cause: src/coordinator/session/state/transaction_block.cc:111-112 returns an interrupt that has not reached the new transaction.
    src/coordinator/session/protocol/simple_query.cc:76-89 takes that for an error of the text with extracted literals, and runs the original text.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: an interrupted statement is not prepared again from its original text.

Test: `tests/regressions/sessions/simple_query_loses_statement_timeout.py`.
