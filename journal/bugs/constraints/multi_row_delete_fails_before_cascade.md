# A DELETE of several rows fails with 23503, although the cascade of an earlier row removes the only reference to a later row. It needs a NO ACTION or RESTRICT key that is older than the cascade

Found by the model-run tests of the area `review`. Line numbers are those of the tested commit.

- Severity: promise (a regression against 45c4b11)
- Trigger: plain use
- Promise: D11, Q1
- Expected: DELETE 2, as in PostgreSQL and 45c4b11. Key order and insertion order are equal here.
- Got: 23503.
- Cause: ForeignKeyPlanner::BuildSteps() checks all rows for the older key before the newer key acts
    on any row. ExcludeRemovedReferences() is used only by kEarlyRemovalCheck, for older keys.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `kEarlyRemovalCheck` also omits the references that a newer key removes for a row with a lower key. The complete check of such a key
follows all actions. It costs one more search of the referencing table, only in such schemas. Rows count in key order, not in PostgreSQL's
storage order. Not covered: an UPDATE of two different referenced keys. `tests/sql/cases/referential_row_order.sql` has further cases.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/constraints/multi_row_delete_fails_before_cascade.py`.
