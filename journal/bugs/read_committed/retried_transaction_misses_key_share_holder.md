# At READ COMMITTED, a whole transaction on a busy coordinator waits for a FOR KEY SHARE holder, and its next statement misses that holder's row on another group

Found by a model-run tester of the fixes for READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. In a load of 1,500 such pairs of transactions, 755 left their row behind, and none in PostgreSQL. A function or a procedure with the two deletions shows it too, in autocommit mode. It is what the fix of [the awaited holder](wait_for_key_share_holder_is_not_repeated.md) has left. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/retried_transaction_misses_key_share_holder.py`.
