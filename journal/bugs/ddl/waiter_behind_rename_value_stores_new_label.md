# An INSERT that waits for ALTER TYPE ... RENAME VALUE runs under the new catalog, but stores another label than the one it names

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D1, D4, D17
- Expected: 40001, or one meaning of 'open' in the transaction: the row that it inserts as 'open' equals 'open'.
- Got: the row is stored as 'legacy', and the same transaction finds no row with status = 'open'.
- Cause: the literal is parsed before the wait and the snapshot is renewed after it. UpdateEnumParameters()
(src/coordinator/session/query/query_execution.cc:57-65) keeps the old rank and gives it the new label, instead of parsing again.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: enum parameters and extracted literals are parsed under the catalog of the execution, and EXECUTE binds its arguments after the wait. Only a
label that no longer exists after the wait follows its renaming.

Test: `tests/regressions/ddl/waiter_behind_rename_value_stores_new_label.py`.
