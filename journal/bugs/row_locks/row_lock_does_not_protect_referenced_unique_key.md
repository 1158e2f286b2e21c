# Row locks on a parent row do not conflict with uses of a secondary unique key that a foreign key references

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G24, Q1
- Expected: as in PostgreSQL, FOR UPDATE blocks the insert of a child row, and FOR KEY SHARE blocks a change of the key.
- Got: both statements commit while the lock is held.
- Cause: src/sql/planner/foreign_keys.cc:254 locks only the index entry, which a row lock does not touch, and
  src/sql/executor/write_operators.cc:223 takes kNoKeyUpdate on the row unless the primary key changes.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: an update of a column of any unique index that a foreign key could reference locks the row FOR UPDATE, as in PostgreSQL. A new
reference to a secondary key reads the entry without keeping a lock, locks the row FOR KEY SHARE, and then locks the entry. Locking the
entry first would deadlock with a holder of the row that deletes it. Such a reference costs two more round trips.
`tests/cluster/isolation/anomalies.txt` has that interleaving.

Test: `tests/regressions/row_locks/row_lock_does_not_protect_referenced_unique_key.py`.
