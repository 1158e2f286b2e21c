# The SQL simulation rejects a correct 23503 after a rewrite

Found by seed 104082 of the SQL simulation at 599d543, as a `real time` violation.

- Cause: the checker. A transaction took its snapshot, another deleted a parent, and the first then rewrote `parents` and inserted a
  child. A rewrite copies the newest rows, so the parent was rightly missing. The checker expected the rows of the snapshot.

Fix: after a transaction's own rewrite of `parents`, a deletion explains a 23503 if it can have committed before the first rewrite
ended. An independent model confirmed the result on PostgreSQL 15, and found three gaps in a first version, which added no ordering constraint.

Test: `SqlHistoryTest.ForeignKeyViolationAfterARewrite`.
