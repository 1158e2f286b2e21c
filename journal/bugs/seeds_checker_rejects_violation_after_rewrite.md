# The SQL simulation rejects a correct 23503 after a rewrite

Found by seed 104082 of the SQL simulation at 599d543, as a `real time` violation.

- Cause: the checker. A transaction took its snapshot, another deleted a parent, and the first then rewrote `parents` and inserted a
  child. A rewrite copies the newest rows, so the parent was rightly missing. The checker expected the rows of the snapshot.

Fix: after a transaction's own rewrite of `parents`, a deletion whose commit was requested before the rewrite ended explains a 23503.

Test: `SqlHistoryTest.ForeignKeyViolationAfterARewrite`.
