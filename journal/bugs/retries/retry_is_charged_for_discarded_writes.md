# A batch upsert that fits into query memory fails with 53200 if unrelated DDL commits while it waits for one row

Found by the model-run tests of the area `promotion`. Line numbers are those of the tested commit.

- Severity: needless failure (clients do not retry 53200); a regression since 0dd6aaf
- Trigger: plain use (an upsert near the maximum size, one concurrent UPDATE, and any DDL)
- Promise: G16, L12. docs/clients.md states the doubled memory only for a statement that scans changing rows.
- Expected: the upsert commits, as it does without the DDL, and in 0dd6aaf.
- Got: 53200, "The transaction needs more than half of what the node's other transactions leave of query_memory_mb".
- Cause: since 50574530, an attempt reserves its rows after any DDL. TransactionTable::AbortAndReserve()
(src/datanode/transaction_table.cc) keeps the whole LocalTransaction, with its discarded write buffer and its memory_charge.
- Repeats: 3 of 3 runs; control 0 of 2. The control has no DDL.

Fix: `AbortAndReserve()` reserves nothing if a retry of the same size would exceed its share of query memory beside the reservation.
Freeing only the write buffer would leave the charge for the locks. Cost: such a statement that scans rows which keep changing is retried
for up to 20 s and gets 40001, where it got 53200 in its second pass.

Test: `tests/regressions/retries/retry_is_charged_for_discarded_writes.py`.
